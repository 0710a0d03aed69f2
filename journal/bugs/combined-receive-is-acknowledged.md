# combined-receive-is-acknowledged: a commit acknowledged a message whose stage was skipped

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A body returned `receive.thenCombine(read, work).exceptionally(..)`. The read failed, so `work` never ran, and the commit acknowledged the message.

**Cause.** A stage counted as having had the message unless it was cancelled or timed out. One that fails with its other input does not run either.

**Fix.** That of [foreign-stage-is-acknowledged](foreign-stage-is-acknowledged.md). A stage that has failed is no evidence.

**Test.** `UnseenMessagesTest.aMessageStaysIfWhatItWasCombinedWithFailsAndTheBodyCatchesThat`.

**Cost.** A body that never reads its message, and recovers from the failure of the stage that was to get it, now fails.
