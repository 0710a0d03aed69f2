# slow-taken-for-overload: calls are refused as an overload when a network or a disk has only become slow

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** In the outside check's seed 8101, a program made 6,000 calls a second while its round trip became 30 ms and then 100. It was refused 2,661 calls, over ten seconds. And `ContainerMemoryTest` once had one of 32 blocking writers refused beside a busy disk.

**Cause.** There are two. The simulator shows both symptoms; the first runs kept too little to prove that theirs were the same.

- After the first step, the pool's ceiling was about 100 ms. A round trip of just that length keeps the window as it is, a little short of what is asked. The rate fell too little for the pool to take the way for slow, and it did not probe, since the window was over 128 KiB. With round trips 2 ms longer or shorter, nothing was refused.
- `LoadShedder` compared a backlog with what it was in the queue's first 200 or 500 ms, for as long as the queue stood. Callers who took longer to gather counted as a growing load for ever, so one slow sync had them refused.

**Fix.** A pool probes at any size if its rate is no higher than it was with no queue. Otherwise it counts only the bytes that cross a link against the 128 KiB, and not the 256 that each request is charged. The client refuses early only while its backlog is still growing, and with a deadline beyond the default it watches a queue for a thirteenth of that first.

The first guess was that pauses of a crowded machine had cut the credit. Random pauses of 3 and 10 ms refused nothing. Those of 25 ms refused a few hundred calls in the second after the step, in 2 of 6 cases, which is within the few seconds that the manual allows.

**Test.** `SlowClusterTest.aNetworkThatSlowsInStepsIsNoOverload`, in which 5,882 and 4,190 calls were refused before, and `norIsASlowDiskForCallersWhoWereSlowToGather`.

**Cost.** More overloads are probed, which doubles their round trips for two rounds in about 50. With a deadline of 20 s, an overload is first refused after 1.5 s, not 0.4. Callers who are still gathering after that time, faster than they are served, look like an overload as before. No format changes.
