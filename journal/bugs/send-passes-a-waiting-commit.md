# send-passes-a-waiting-commit: short of credit, a transaction's message is overtaken by a later one

**Status.** Fixed.

**Found by** reading the code, in an independent check of the new data path.

**How it showed.** A program whose credit at a shard was spent began a transaction that sent without reading, and then sent to the same channel. The later message left first, against promise 10.
So did that of a later transaction over two shards.

**Cause.** A commit that has read nothing is new work, which waits in a queue of its own, and sends never do. And a decision needs no credit, so it passed whatever waited, unless a plain send was ahead of it.

**Fix.** A commit that sends joins the queue that sends do. If it is new work it can still be refused as it comes. A decision that sends passes that queue only if no send waits in it.
A later message can still pass a commit that waits for another shard or for a busy object. The programming guide has always said to wait for the transaction, and promise 10 now names that limit too.

**Tests.** `CreditWindowTest.aTransactionsMessageThatWaitsForCreditIsNotPassedByALaterSend` and `norByALaterDecisionThatSends`. Both failed.

**Cost.** A decision that is behind a send waits for credit, and holds its locks meanwhile.
