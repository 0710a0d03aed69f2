# many-trips: on a slow network, a call of many round trips that meets an election takes over 580 ms

**Status.** Open. It misses the mark that `PauseTest` sets, and breaks no promise: promise 7 allows a second.

**Found by** the simulator. It is what [slow-failover](slow-failover.md) left.

**How it showed.** With frames of up to 20 ms, plans, and a node paused, 21 seeds of 6,000 had a call that took over 580 ms. None took over 690. `PauseTest` allows 3 in its 200.
It is the same from run to run, but a change of schedule draws its seeds anew. At that rate, one change in 170 failed it.

It has since become five times as common, at some commit up to `d0293a16` that has not been found. Of the first 800 seeds, 15 are over at `d0293a16` and 16 after the changes for 0.2.0. The medians are 395 and 392 ms, and the 90th percentiles 506 and 512.
That is 1.9%, and the test allows 1.5%. The release passed with exactly 3 of its 200, and the new schedule has 5: seeds 45, 91, 97, 115 and 132. In five of six such seeds that were read, the slowest call was a migration.
Looking at a move sooner, from 1 ms apart, changed nothing: 15 of 800.

After the hot path's changes for 0.2.0, 17 of the first 600 seeds are over, and two are over 750 ms: seeds 2 and 249, with 764 and 810. Both were read, and both are a move that had waited over 200 ms behind another before the pause.
After the election each took three trips through the logs. The third is T7's proof, which came after `14b47cb3`, and so is probably what made the tail grow. It prevents a loss, and can't be dropped.

**Cause.** No one step. At `003b0fd3`, 12 of the first 3,000 seeds were over, and the slowest call of each was looked up:

| call | seeds |
|---|---|
| a migration behind another of the same object | 968, 1943, 2262 |
| another migration | 800, 2136, 2376, 2392, 2476 |
| a transaction that publishes a plan | 184, 426 |
| a read of a plan on several shards | 801, 2783 |

Ten of the twelve had begun 50 to 200 ms before the pause, and ended within 560 ms of it. The frames of 1943 and 2783 were read. A new leader served 380 to 400 ms after the pause.
The rest was round trips that each needed the last: through the logs for the move, and from shard to shard for the read.

**Fix.** None. [slow-failover](slow-failover.md) has three savings of a trip that were tried, and what was tried for [queued-moves](queued-moves.md) shortened only queues of three or more: all twelve seeds took as long with it.
If a move that waits for one other counted as overtaken too, the first three would take 405 to 417 ms. That was tried and not kept, since an older move would then have the last word over a later one.
A shorter election timeout would help all twelve, and was not tried: it would depose leaders that are only busy.

**Tests.** `PauseTest.aMoveBehindAnotherAddsLittleToo` is expected to fail. It needs no lucky seed: in 300 seeds its scene took 609 to 807 ms, and it tries ten.
`deliveriesAndMovesAddLittleToASlowElection` is now expected to fail too, with its seeds and its limit unchanged. So the 580 ms mark is no longer enforced for 197 seeds of 200. `andFewWaitsAreFarOverThatMark` enforces it for 192, and bounds the 90th percentile and the longest wait,
which an independent check judged looser: a tail twice as large would pass it two times in three. About every second change of schedule will make the first test pass by luck, and so fail the build.
Its bound of 750 ms on the longest wait failed for a while too, and was split off as `andNoneComesNearThePromisedSecond`. That passes on the schedule of `4024a79c`, with no fix, and is enforced again.

On the schedule of `e708c4f8` the first test passed too, with no fix. On that of `a868891f` six of its 200 seeds are over, where three may be, so it is marked again, as in 0.2.0.

There seed 77 also failed the test's wait of a second for the workload to fall idle. No call was slow: one inspection of a plan made 14 reads, one after another, and ended after 1,003 ms. That wait now allows such later reads a further second, if none takes over 450 ms. A second reader asked for that bound. A call from before the stop must still end in the first.

**Cost.** None.
