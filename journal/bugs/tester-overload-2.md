# tester-overload-2: a network that slowed in two steps was taken for an overload

**Status.** Fixed. [risen-rate](risen-rate.md) is what is left.

**Found by** a tester, on real processes. The fix of [tester-overload-1](tester-overload-1.md) made it rarer, and deeper.

**How it showed.** At 6,000 calls a second, frames came to take 30 ms, and then 100. In three runs of six, 96% of calls were refused for as long as
the load lasted. After a first fix 2 to 4% still were in the simulator, where each frame's delay is drawn, and about a quarter if nearly all calls wrote.

**Cause.** The second step was taken for the window's own queue, and the usual rate was forgotten. Once that was kept, two causes were left. The room for it went by the least round trip that had been seen,
which is far below the mean if delays vary. And answers came in bunches, further apart than the 40 ms that a call with a deadline of 2 s may be kept in an overload. So some call was always refused, and each refusal renews the overload.

**Fix.** The rate is kept, and the round trip is found again with the least window. `UsualRate` now has all of that. Its room is the rate times the *mean* round trip, as Little's law has it, up to twice what that was with few requests under way. It counts from when a request is let in.
And a wait of under half of that round trip is no ground for a refusal. In 24 runs of four mixes, refusals ended within 6 s of the second step in 23, and within 8 s in all.

| also tried, in the simulator | |
|---|---|
| only the longer wait | Cured the reported mix. Of calls that nearly all write, a quarter were still refused |
| the mean of writes alone | Where 24 programs overloaded four nodes, waits doubled, and up to a quarter less was done |
| finding the round trip again when it has grown by a quarter | With the least round trip, the search never ended, and up to half of the calls were refused |
| this room in place of the round trip that a queue goes by before an overload | Slow disks were taken for an overload: three of `SlowClusterTest`'s cases failed. So `AdmissionQueue` still keeps that one |

Two drafts of this fix brought [tester-overload-1](tester-overload-1.md) back, with waits of 2 s on real processes. In one the mean "with few under way" took in the last answers of a long backlog, as it also did in the table's second row. In the other it left out
the wait for a frame, which is all of the queue when writes are large. In three runs of that scene the waits are now 20 to 500 ms after the onset.

**Tests.** `SlowClusterTest.soItDoesIfTheNetworkThenBecomesSlowerStill`. Five of its six cases fail without the second fix. `AdmissionQueueTest.norDoesTheirOwnQueue` fails with either draft. `OverloadTest`, unchanged.

**Cost.** None found. In nine overloads of 24 s, by 8 and by 24 programs, the rate and the waits were within the spread of the seeds before. In an overload a call that is let in may wait half a round trip longer.
