# listener-holds-a-commit: a listener that blocked at a commit kept its transaction from returning

**Status.** Fixed. It was never released.

**Found by** reading the code, in an independent check of the client's tuning.

**How it showed.** If a `CallListener` blocked when it was told of a `COMMIT`, `transact` did not return until the listener did, even long after its deadline. The commit had taken effect.

**Cause.** The end of the attempt used to be chained to the commit's future, and whatever is chained runs even if another callback of that future blocks. When the commit became its own future, the attempt was ended by a plain call after the future had completed, and so after the listener.

**Fix.** The attempt ends first, and the listener is told afterwards, as it was before.

**Tests.** `BlockedLoopTest.norDoesOneThatBlocksAtItsReadOrItsCommit` hung. The older tests had missed it, because a listener that blocks at every call is stuck in an earlier one, and later ends only queue for it.

**Cost.** If a callback of the transaction blocks, the listener hears of that commit only when the callback returns.
