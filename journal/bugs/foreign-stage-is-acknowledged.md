# foreign-stage-is-acknowledged: a commit acknowledged a message if another future's stage that waited for it was given up

**Status.** Fixed.

**Found by** reading the code, while fixing a bug of the same kind.

**How it showed.** A body returned `slow.thenAcceptBoth(tx.receiveAsync(..), work).completeOnTimeout(..)`. The message came, the timeout ended the stage before `work` had run, and the commit acknowledged the message. The same held for a timeout on an `allOf`.

**Cause.** Such a stage is made by the other future, so the receive learnt that something waited for it, but not how that ended.

**Fix.** A commit now needs evidence that the body had the message: it has read it, joined the receive, or returned the message, or the receive's own stages have all run and used it up. Otherwise the transaction fails with `BadArgumentException`, and the message goes back. To refuse every foreign stage was rejected, since that would break `read.thenCompose(view -> tx.receiveAsync(..))`. To commit and release the message was rejected, since the body's changes could then be made twice.

**Test.** `JobsTest.aMessageStaysIfAnotherFuturesStageThatWaitedForItTimesOut`, and `UnseenMessagesTest.orIfAllOfTimesOutWhileItsStageWaitsForAnExecutor` with the three after it.

**Cost.** A body that gets a message through another future's stage and never looks inside it now fails, until it joins the receive. Nothing tells it from one whose stage never ran.
