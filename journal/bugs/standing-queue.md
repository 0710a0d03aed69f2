# standing-queue: when writes are slow, transactions on a few shared objects queue until their deadline

**Status.** Open. It breaks promises 7, 13 and 19.

**Found by** torture, seed 913, on 8 cores of a busy machine.

**How it showed.** A survey took 1,809 ms while a node was paused, and a write 1,911 ms while a program was. Both began 1.2 s before the fault, and
stood in a queue that had been there for seconds. The ledger's median followed the probes' plain writes, with or without a fault:

| median plain write, ms | 4 | 5 | 15 | 27 | 33 |
|---|---|---|---|---|---|
| median transaction, ms | 11 to 15 | 12 to 19 | 320 to 410 | 1,100 to 1,450 | 1,340 to 1,450 |

The 15 is while the queue of the 27 was draining. Each fault then added about 0.4 to 0.6 s, for the election or for the paused program's claims to lapse.

**Cause.** A turn at an object is a read, two rounds, the delivery of the decision and a round of claims: about four writes' time. Torture asks
about 12 transactions a second of each bank's four accounts, and few can overlap. With writes of about 25 ms that is more than can be done one after another. The queue then grows to the length of
the deadline, and the excess is refused. Few turns are wasted: of 1,516 in the simulator, 36 ended in a conflict.

The simulator has no machine to blame, and shows the same with one such bank and no fault. Each column is three seeds of 60 s, with 2,140 calls:

| plain write, ms | 5 | 13 | 16 | about 21 | 26 |
|---|---|---|---|---|---|
| longest, ms | 160 | 437 | 774 | 1,705 | 1,856 |
| refused | 0 | 0 | 0 | 1 | 54 |

With writes of 13 ms, the longest was 896 ms when nodes were paused, and 601 when a program was. With 16, a paused program cost one call 1,051.

**Fix.** None. These were tried with writes of 26 ms, on 1,438 calls:

| | refused | done, in over 1 s |
|---|---|---|
| as it is | 42 | 349 |
| claim as soon as a queue is met | 45 | 283 |
| claim after eight conflicts | 55 | 313 |
| commits without locks pass the queue | 43 | 313 |
| the next in line asks four times as often | 25 | 215 |

None keeps a promise, and the last adds writes just when they are slow. To refuse sooner would shorten the waits, and fail calls that now succeed.

Shorter turns were then built, and tried on 2,123 calls with no fault, in six seeds of the tests' slow scene:

| | refused | median, ms | longest in each seed, ms |
|---|---|---|---|
| as it is | 122 | 771 | 1,824 to 1,983 |
| a: a read that meets a lock waits in the shard for the decision | 104 | 731 | 1,910 to 1,964 |
| b: the claim at a participant is withdrawn with the prepare | 68 | 735 | 1,818 to 1,947 |
| b, and the claim at the home halfway through the first round | 69 | 732 | 1,928 to 1,980 |
| c: a survey joins the turn of one that is waiting already | 58 | 653 | 1,734 to 1,961 |
| a, b and c, and the next two in line ask eight times as often | 13 | 583 | 1,329 to 1,865 |

None was kept, since even all together keep no promise. That takes turns of about half the length. But of a turn's 105 ms or so, by arithmetic, about 80 are the prepare, the decision and its delivery,
each a pass through a log. The next in line could overlap those only by reading what is not decided, and then a body could see what never was. And for any length of turn there is a rate that is too high.

[Queues inside each program](../own-queues.md) came later. With them more callers no longer slow an object down. In this scene, over four seeds, they took the median from 1,135 ms to 528, and two programs' refusals from 92 to 33. The longest waits are as they were.

[Waking the next claimant](../handing-over.md) was built after that. Over six seeds of each of the three slow scenes it took the failed calls from 137 to 2, and the median with no fault from 465 ms to 318.
But a paused node still cost over 1.5 s in four of the six seeds, and a paused program over 1 s in all. The three passes through a log are what is left.

**How many are really this?** The runs' own records were not kept, so this counts what the results say of each.

| the evidence | calls | runs |
|---|--:|---|
| The queue was seen to stand before the fault | 17 | torture 913 and 9103, the check of 0.2's torture, outside 5804 |
| On slow disks, where [a control](../../results/outside.md) showed as many with no pause, and the wait for a turn as the longest part | 88, and some not counted | outside 6006, and others of that fault |
| They had lost conflicts, and writes or the network were slow enough. Nothing was traced | 218, and most of 146 | outside 5005, 6001 and 7003, the zone's restart, the check of 0.2 |
| Only their looks: how long a write took is not known | 22 | outside 3811 and 7107 |

So about a fifth are shown to be this, three quarters fit it, and no other cause has been found for any. The least certain of those that fit are the 72 beside large objects, where one costly frame could hold up a turn as well.

**Tests.** `LedgerWaitsTest` passes with writes of 13 ms, and is expected to fail with 30. One seed that passes is no fix: with the wake, the paused node's first seed kept promise 7 by luck.

**Cost.** None.
