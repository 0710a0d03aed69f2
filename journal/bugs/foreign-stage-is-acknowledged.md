# foreign-stage-is-acknowledged: a commit acknowledges a message if another future's stage that waited for it is given up

**Status.** Open.

**Found by** reading the code, while fixing a bug of the same kind.

**How it showed.** A body returns `slow.thenAcceptBoth(tx.receiveAsync(..), work).completeOnTimeout(..)`. The message comes, the timeout ends the stage before `work` has run, and the commit acknowledges the message. The same holds if the timeout is on an `allOf` or `anyOf`, or on a stage of another future that is composed with the receive's.

**Cause.** Such a stage is made by the other future, so the receive learns that something waits for it, but not how that ends.

**Fix.** None yet. The fix for [timed-out-stage-is-acknowledged](timed-out-stage-is-acknowledged.md) hears only of stages that descend from the receive. To refuse every other use would break the usual way to receive after a read, `read.thenCompose(view -> tx.receiveAsync(..))`, which looks the same from the receive.

**Tests.** `JobsTest.aMessageStaysIfAnotherFuturesStageThatWaitedForItTimesOut` is expected to fail.

**Cost.** None.
