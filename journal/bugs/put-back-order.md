# put-back-order: a message that is put back can reach a rival consumer, and after a later one

**Status.** Open.

**Found by** review, and by a tester on real processes. It is the price of the fixes of [client-4](client-4.md) and
[stranded-messages](stranded-messages.md), before which that message was lost.

**How it showed.** Two programs receive from one channel. One gives up a receive whose take has left, and gets message 1 for nobody. The
other receives 2. The first puts 1 back, and the other then receives that. Promise 10 says that they arrive in order, and `receive` used to
say that 1 is kept for its own program. A channel with one consumer at a time is not affected.

**Cause.** Between a take and its hand-over or return, the shard gives later messages to others. Once it has, the first message can only be
lost, or late.

**Fix.** None keeps both the order and the message, unless a consumer can stop the others. Pause the first program with the take's reply on
its way. The shard can't give 1 to the second, since the first may have handed it over. If it gives 2, the first can then give up, as above.
So it must give nothing until the first speaks or expires, and one paused or killed consumer would freeze all the others for a lease, or for
ever. A hold that lapses leaves the same race. To refuse a put-back once a later message has gone would keep the order, and lose the
message. Late is better than lost. To keep it for its own program is possible, and was tried, by having other programs' takes pass over it.
But a shard can't tell a consumer that is idle from one that is gone, so its replacement got later messages first, and a small channel
stopped ([tester-kept-1](tester-kept-1.md)). That half is a choice between two promises.

**Tests.** Two cases of `AbandonedReceivesTest` are expected to fail.

**Cost.** None.
