# Torture on cores of its own

**Decision.** Torture's checks, load and warm-up stay as they are, though its first round often breaks promise 7 on a small machine. What it meets there is [standing-queue](bugs/standing-queue.md), which is a real bug.

## The wait of 2 s at the first pause

Several runs had calls that waited 2.0 to 2.1 s at the first pause. So steady a figure looked like a timer, and the client has two of that length: the roll call's, and the loss detector's. It is neither.
It is the deadline that torture gives its calls, and they had waited most of it before the pause began.

This is the first round of seed 1 at `ff8772ee`, with four nodes on six cores that ran nothing else. The pause began at 17.6 s.

| second of the load | 4 | 8 | 14 | 16 | 18 | 20 | 25 |
|---|--:|--:|--:|--:|--:|--:|--:|
| median plain write, ms | 84 | 29 | 68 | 46 | 15 | 8 | 3 |
| longest transaction begun then, ms | 2,014 | 2,019 | 2,033 | 2,004 | 1,579 | 152 | 38 |

Nine cold JVMs used 5.9 of the six cores, and their compilers 2.5 of that. A node's loop waited for a core four times as long as it ran. With writes so slow the ledger asks more of its accounts than they can do in turn.
The queue drained *during* the pause, which cost other calls at most 397 ms. In the same run's later rounds, promises 13 and 19 held. With other work on those cores, the same seed had broken both.

| option | verdict |
|---|---|
| warm up until the compilers rest | Not done. It would change a failing test's timing, and hide a bug that users can meet |
| give a node's compilers a lower priority without `loop-core` too | Not tried. Over half of the compiling is the programs' |
| a smaller run beside the usual one | Done. Three nodes and one program leave cores to spare, and [kept promises 5 and 7](../results/torture-notes.md#the-last-check-of-the-new-data-path) |

Two things follow. In a first round the bystanders' p99 is compared with that of cold JVMs, so a ratio of 0.16 shows nothing. And the planted bugs about time, such as `late-redelivery`, prove nothing by being caught where the same run fails without them.

## Reading the log's recovery and the loops

Both were read independently, for lost data and wrong answers. None was found. These were the suspicions.

| suspicion | why not |
|---|---|
| The loop keeps a descriptor by file name for 500 ms, so it could write to a deleted segment whose name had been used again | `FilePool` never gives out a deleted name again |
| A start's first writes could hide a lost end, or a doubt, from the next start | The batch that notes them is synced before the record names it, and `UNKNOWN` vouches for nothing |
| A killed node's asynchronous write could land after its successor's | By our understanding of Linux, a process's exit waits for such writes before its lock is released. Not tested |
| A program's frame can wait in a loop's queue while a later order passes it | The network may delay it as long |

A run was then aimed there, with three loops to a node and 54 faults: power cuts, kills of all nodes, and full, slow, old and damaged disks. No answer was wrong in 1.2 million calls.
Four groups needed `recover`, which is [tester-core-1](bugs/tester-core-1.md).

## Left open

[roll-call-wait](bugs/roll-call-wait.md) can only be traded for a risk of answers from the past. [pipelined-beside-prepared](bugs/pipelined-beside-prepared.md) needs a field in the request and in the replicated session. Neither has a cheap fix.
