# put-back-order: a message that is put back can reach a rival consumer after a later one

**Status.** Open.

**Found by** review. It is the price of the fix of [client-4](client-4.md), before which that message was lost.

**How it showed.** Two programs receive from one channel. One gives up a receive whose take has left, and gets message 1 for nobody. The
other receives 2. The first closes, and puts 1 back, and the other then receives that. Promise 10 says that they arrive in order. So it is
if the first is killed, and its replacement begins before it has expired. A channel is not affected if each consumer has closed or expired
before the next joins.

**Cause.** Between a take and its hand-over, the shard gives later messages to others. Once it has, the first message can only be lost, or
late.

**Fix.** None keeps both the order and the message, unless a consumer can stop the others. Pause the first program with the take's reply on
its way. The shard can't give 1 to the second, since the first may have handed it over. If it gives 2, the first can then give up, as above.
So it must give nothing until the first speaks or expires, and one paused or killed consumer would freeze all the others for a lease, or for
ever. Asking for leave before the hand-over only makes that question the take. A hold that lapses after a moment leaves the same race, and
lets only one program take in each two round trips. To refuse the put-back once a later message has gone would keep the order, and lose the
message whenever nobody catches what `close` throws. Late is better than lost, so it goes back.

**Tests.** `AbandonedReceivesTest.aRivalConsumerNeverGetsItAfterALaterOne` is expected to fail.

**Cost.** None.
