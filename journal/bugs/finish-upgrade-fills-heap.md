# finish-upgrade-fills-heap: finishing an upgrade made a working heap refuse allocations

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Shards at 86% of their limit, in which most small objects had died, went to 101% at `finish-upgrade`.

**Cause.** The fix of [sparse-words-not-counted](sparse-words-not-counted.md) began to count all the gaps in sparse words at the switch, whatever room the shard had.

**Fix.** The gaps that a shard has at its switch count only as far as they leave it half empty. The rest become its allowance (`GapAllowance`), which is in its checkpoint.

Three other ways were weighed. To refuse the upgrade would leave an operator with gaps that no command removes. To exempt all earlier gaps would let an empty, sparse shard be refilled past its limit. To lower the allowance as gaps close would only put the refusals off, until short-lived objects had filled the gaps and died.

**Tests.** `SparseWordsTest.theSwitchTakesNoRoomFromAShardThatHasLittle`, which failed without the fix.

**Cost.** Eight bytes in a checkpoint of version 10. A shard that was both sparse and well filled at its switch may go on taking the uncounted memory that it took then, but no more.
