# drop-is-not-durable: `views drop` answered before the view's files had gone

**Status.** Fixed in 0.3.0.

**Found by** an independent reading of the code at `6d3f2db9`.

**How it showed.** In a test, a drop was confirmed while its deletion was still waiting, and though that then failed. A restart would have served the view again, with any data that it was dropped to be rid of.

**Cause.** The deletion was handed to a thread, and nobody waited for it.

**Fix.** The answer waits for the rename to be durable, and a failure is reported.

**Test.** `ViewHostTest.aDropIsAnsweredOnlyOnceItIsDurable`.

**Cost.** The command waits for the deletion.
