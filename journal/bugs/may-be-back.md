# may-be-back: a message that `close` hands over may be in its channel too

**Status.** Fixed, by [keeping a message in its channel until it is acknowledged](../message-leases.md). `close` hands nothing over, so the channel has the only copy whether or not a release was answered.
The tests are `MessagesTest.aMessageWhoseReleaseIsNeverAnswered...`, the one after it, and `CloseInAnOutageTest`.

The rest of this page is of the earlier design, in which a take unlinked the message.

**Found by** the outside check.

**How it showed.** A program put a message back, heard no answers, and closed. After 30 s `close` handed the message over, marked `mayBeBack`. The shard had it, and gave it to another consumer. Promise 10 says once.

**Cause.** The put-back is a write whose outcome is unknown, and a client that has closed can't await that. The same doubt is left after an expiry if the client never rejoins, or the shard [has forgotten](tester-back-3.md).

**Fix.** None is possible for a close that ends while it is cut off. In run A the put-back has arrived and its answer is lost. In run B it is lost itself. The client sees the same in both, and the cluster hears no more from it.
If it hands the message over, that arrives twice in A. If it does not, that is lost in B. More rounds only move the doubt to the last.

So the choice is to wait without limit, which is a change of one condition in `Membership.holdOutFor`. That was made where the alternative is a loss. Here it is a repeat that is marked as possible, and to wait would be worse: a program that is cut off for good
would have to be killed, and would lose a message that its caller is now given whole. A program that would rather wait calls `closeUnattended`.

**Tests.** `UnansweredPutBackTest` is expected to fail.

**Cost.** None.
