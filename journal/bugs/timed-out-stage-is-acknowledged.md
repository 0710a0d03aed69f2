# timed-out-stage-is-acknowledged: a commit acknowledged a message whose stage had timed out before it ran

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A body returned `tx.receiveAsync(..).thenAcceptAsync(work, pool).completeOnTimeout(..)`, and the pool was busy. Five jobs of five were acknowledged, and none was done. The same happened with `thenAcceptBoth` and a slow second future.

**Cause.** The fix for [refused-receive-is-acknowledged](refused-receive-is-acknowledged.md) took it that every stage has run once the receive has completed. One that waits for an executor or another future has not.

**Fix.** A stage that is ended from outside undoes the chaining, whenever that happens, so the body fails unless it joins the receive. The exception is a stage that follows one which has ended with no value, as `thenAccept` does, since the message went no further. It is not enough that the first stage has run, which may only have unwrapped the message. [Stages of other futures](foreign-stage-is-acknowledged.md) were still missed.

**Tests.** `UnseenMessagesTest.norOneWhoseStageTimedOutWhileItWaitedForItsExecutor`, and the two after it.

**Cost.** A body that does its work in a stage with a value, and times out that stage or a later one, now fails unless it joins the receive.
