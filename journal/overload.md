# Overload

**This has been replaced by [credit](credit.md).**

**Decision.** Admit work in the client, for each shard, by how long its queue has stood and how fast answers come. New work waits behind work that has
begun, and is refused only once the backlog has kept growing. A call is refused as it is made, or not at all.

## Where the queues built

The bench's trace and the [simulator's cost model](simulated-latency.md) found three places.

| what was full | where the queue was | what happened |
|---|---|---|
| the planner's loop | in the planner, which began only so many replans in a turn | The rate held, and every replan was late: `start` was 2,428 of the slowest ones' 2,500 ms |
| the same, with that bound lifted | the client's mailbox, with commits behind new work | The rate fell from 54,000 to 33,000, and two replans in three lost their race |
| the nodes (simulated) | in flight: a session's window of 56 frames holds 28,000 requests | Frames outlasted the client's patience and were sent again. Of 10,400 a second, 747 were done in the sixth second, and none in the five after the load had fallen to 8,000 |

Only the client sees all three, and knows which request begins something. A refusal there costs no packet, and no entry in a log. With short queues on
the nodes, elections, leases and marks need no lane of their own: in the simulator no term changes, and cycles go on.

## What was tried

In the simulator, with machines made slow, unless it says otherwise. One run each.

| | result |
|---|---|
| A window by Little's law, and refusal by the estimated wait | Still collapsed, with repeated frames. Now a frame behind others that are being answered is not taken for lost (`AnswerProgress`), and a simulated turn takes only its fill, as a real one does. Those were not measured apart |
| The wait, from the rate of all answers | A replan is several requests, so replans waited 2 s where 0.6 was meant. New work has a rate of its own |
| A burst is what one session had in its first half second | Ten thousand callers who wait for their answers gather at the slowest shard, and were refused. Growth is judged over the whole program |
| Only new work is refused | With 12 nodes and 8 planners, transactions that began elsewhere filled a shard, and some reached their deadlines. Later reads can be refused too |
| The least round trip is measured again whenever the window is least | With many programs that is their own queue: it drifted to between 130 and 210 ms, and little was refused. It may drift only until shedding begins, or if reads are quick and so the disk is slow |
| A queue that has not grown is refused too, at three quarters of the time | The estimate is rough, and 65 calls of those ten thousand callers were refused. Now only their deadlines count |
| Each session finds the overload for itself | Late refusals went on for 5 s. The first to shed tells the others |
| Real processes: the mailbox is drained whole | Each turn grew longer than the last, until the mailbox was full. A turn begins at most 512 pieces of new work |
| Real processes: refusals as ordinary failed futures | One cost 8 µs against a replan's 18, and under 1,600 a second were done. Without the stack traces of three `CompletionException`s, 28,000 to 53,000 were, of 100,000 offered to one planner |

The rule is less simple than CoDel's, because CoDel would refuse a loader that keeps ten thousand calls in flight: its queue stands too.

## Refusing only at the door

The first version refused late in two ways: it emptied the onset's queue after a second, and it turned away the later reads of transactions. Its test hid that by skipping
the first 3 s, and offered only 1.2 to 1.8 times what could be done. The test now has its first rates and windows, holds the onset to the same limits, and also offers twice the limit.
The hard case is 12 nodes and 8 planners at 10,000 to 15,000 a second, of a limit of about 6,500: a few shards are swamped by work that began at others. One run each.

| | result |
|---|---|
| Only stop refusing late, and give new work one place in 32 answers | New work starved at the swamped shards, and 1,280 calls reached their deadlines |
| Send what has waited for three tenths of its time | No deadline was reached, but that flooded the nodes, and later reads were refused after 1.6 s |
| **The shards that have queues pool their windows** | The steady p50 fell from 700 ms to 340. Some shards' new work still waited 2.6 s |
| All give way to the oldest waiting work, and judge by its wait and not by an estimate | Even waits. But one shard that a loader keeps full would slow every other for as long, so it was not kept |
| Instead, one place in 8 answers | 702 reached their deadlines, at shards that were slow for other planners' sake |
| **Give way only to a shard where work that has begun crowds out the new** | Good at 13,000. At 10,000 the shards with no queue held nothing back, and refusals went on for 3 s after the end |
| **Such a shard brings the others in, and later reads are never refused** | No refusal took over 0.4 ms, and the p99 was normal in the third second after the end |
| **A turn fills a quarter of the window** | With slow planners a whole window of new work made turns of 90 ms, which refusals waited for. Their p99 is now 26 to 39 ms |

The onset is still slow: an overload can't be told from a burst for about 1.2 s, and what was let in meanwhile waits up to 3.

## A slow disk

With syncs of 80 to 120 ms, the median replan took 635 ms, and the test's limit of 500 had been raised to 700. Admission was not the cause.

| | median |
|---|---|
| The client spreads its frames over a slow write's round trip | 470 to 540 ms |
| That, and delivering in place of writing first, to save a round | 370 ms, growing to 760 within 7 s: eight entries for each sync were too few |
| A leader adds a small entry every 15 ms past its window | 490 to 590 ms |
| **The first and the third** | 420 to 460 ms |

## Four nodes on one machine

This was the first version. Three runs each, in turn, at 130,000 replans a second with 6 s at 324,000 ([overload.csv](../results/overload.csv)). The highest rate within 10 ms had been 162,000.

| | without | with |
|---|---|---|
| done in the surge's worst second | 207,000; 227,000; 234,000 | 233,000; 207,000; 287,000 |
| the worst second's p99 of those done | 3.4 s; 3.1; 2.2 | 1.2 s; 1.3; 1.1 |
| p99 in the sixth second after it | 2,681 ms; 1,648; 8 | 491 ms; 10; 8 |
| at a steady 160,000, p99 | most missed; 561 ms; 15% missed | 58 ms; 49; 129 |

These planners, and not the nodes, were what was full, so the gain is in the waiting and not in the rate. The surge was only a quarter or so over what they could do
with the limit on latency ignored, so it was slow to show as growth: in most seconds that had refusals, over 1% of them came after a second. In the run that did not
recover, 104,000 to 139,000 a second were done afterwards, and some were refused. The highest rate was not searched for again.

## The second version on real processes

Four nodes and two planners had 12 cores to themselves, on a machine whose other 20 had a load average of 70 to 90. The highest rate within 10 ms could not be found: no step from 50,000 to 150,000
a second had a p99 under 46 ms. So 200,000 were offered for 7 s, three times from a steady 100,000 and three from 60,000 ([overload.csv](../results/overload.csv), where a p99 of 60,000 ms means that over 1% were refused).
**These six do not show the target met.**

- 47,000 to 118,000 a second were done in the surge, and refusals had a p99 of 34 to 118 ms.
- In three runs 3,000 to 16,000 calls of the onset reached their deadlines. One planner was offered about four times what it did, so the 1.2 s that are taken for a burst were 5 s of work.
- Three runs were still refusing 5 s after the end. But five of the six refused at the steady rate before the surge too, as the first version did in one run beside them.
- The slowest replans were nearly always one planner's. One planner shared the core that takes all of the disk's interrupts, with six times the others' time in them.

Three more runs left that core out, from a steady 100,000. None refused in the 7 s before the surge, so it was very likely the cause. The second was the slowest throughout, and missed the 80% in three seconds of seven.

| | |
|---|---|
| done each second of the surge, on average | 140,000; 82,000; 137,000 |
| in its worst second | 94,000; 49,000; 105,000 |
| p99 of refusals, ms | 23; 33; 23 |
| p99 before, and in the fifth second after, ms | 16 and 12; 34 and 22; 21 and 12 |

Where the nodes are what is full, [torture's overload](../results/torture-notes.md#overload) on the same cores kept the rate, refused within 2 ms, and recovered in 2 s.

## What goes first on a node

Other nodes' frames were already read in every turn, and had room kept for them in the memory budget and the log. Two things were not safe from long turns (A4). A renewal behind a program's costly
frames was dropped with them. And a slice of collection was at most 0.3 ms however long the turn, so its share fell as the load rose; it now grows to 1.8 ms. The second has no test, and its effect was not measured.
A renewal still waits behind its own program's bytes: a connection of its own was not built.

## Not cured

A steep overload should be told from a burst sooner. A shorter allowance was not tried.

Six hundred programs that each write 2 MB have one call in flight each, so no client sees a queue. That needs [a credit from the node](memory-budget.md#everything-else),
which was not built, and the case was not measured again.
