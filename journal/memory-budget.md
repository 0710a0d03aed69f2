# One budget for a node's memory

**Decision.** What a node holds for a peer counts against one budget, in fixed shares, and is dropped or refused past it (M1). Recorded replies
are replicated, so they count against their shard's limit instead, off the Java heap (M2). The Java heap's ceiling is worked out from the node's settings (M3).

## The problem

Every queue had a bound, and nothing bounded their sum. At `1c855ed` each of these ended real nodes with `OutOfMemoryError`, and the first three did so again at each restart:

| | why |
|---|---|
| 200 programs each send every shard one batch that adds to a 2 MB object and reads it | A reply was built in the buffer that kept it. A refusal cut its length, and not its array |
| 120 programs with 30 such calls, or 8 with twelve shards | 64 MB for each shard, in arrays that double, times the shards on a node |
| Malformed requests, never resolved | One byte earned 50 of error text, and errors were not checked against the bound |
| 600 programs write 2 MB values; 100 sockets send 7 MiB of a frame | 8 MiB for each of 20,000 connections |
| 4,500 strangers send one byte each to a TLS node | Each byte kept the 255 KB buffer that it had been read into |

Reading for more of the kind found: acknowledgements that wait for a confirmation, reads that wait for a boundary to be forgotten, a list of empty reports,
4,096 waiting questions of 16,000 words each, half a megabyte of client roots for each program, the tasks of abandoned handshakes, TLS's cache of sessions, and file descriptors.

**Why the simulator and an hour of torture missed it.** The simulator has no sockets and no TLS, its objects are tiny, and its nodes share one JVM whose
memory nothing checks. Torture had a few programs, all on the public client, which claims its replies. The tests of limits counted what a checkpoint *wrote*, which is a buffer's
length, where the JVM holds its capacity; and each tried one shard. So every bound was tested alone, by its own measure, and no test multiplied them.

## Recorded replies

A node's free memory can't decide whether a write runs: members would disagree, and a replay could refuse what had been acknowledged.

| option | |
|---|---|
| Mend the leaks, and keep 64 MB for each shard | It still grows with the shards, and 32 dead programs keep it full for their leases. On paper. |
| Forget a silent program's replies | It may be only paused, and a reply may hold the only copy of a message that it took. On paper. |
| Replies as objects of the heap | Checkpoints and counting come free, but the collector must know of them, and every write would take a slot. On paper. |
| Share equal blocks between replies | It suits many programs that read one object, and nothing else. On paper. |
| Off the Java heap, against the shard's limit | Built. **Not enough:** in torture, 83 of 300 programs that died together filled a shard of 170 MB, and an honest 2 MB reply was refused 14 times of 14. |
| **The same, growing by at most a quarter of the free room in 2 s** | Chosen. The same fault then passes. Programs that die one by one, with leases that never end, can still fill a shard, as they could with objects. |

Each reply is a block that never changes, so a checkpoint shares it, and loads it from chunks of its own. Even a bare BUSY takes five bytes, and a frame can have 16,384,
so those at the end of a reply are kept as a count. A leader lets in no write of a program that has 64 replies unclaimed.

## Everything else

One pool would let a flood of frames take replication's memory, so each use has a fixed share. Bulk traffic may fill three quarters of one, and small calls seven eighths.

**Frames that are arriving.** To stop reading a socket is the usual push-back. But a lease's renewals are behind the frame, and the rest of the read would have to be kept.
So a frame without room is read and dropped. The first version of that collapsed. With 600 programs writing 2 MB to one shard, on a machine with more busy threads
than cores, one run each:

| | writes done in 15 s |
|---|---|
| A frame's buffer grows as it arrives | 70 |
| Room for the whole frame is taken at once. *We expected this to be the cure* | 55, and the programs ran out of direct memory |
| Also: nodes may read as much in a turn as programs do, and dropped frames are read slowly | 164; 143 |
| Three programs, for comparison | 1,325 in 10 s |

Six hundred sockets made every turn long, and replication got one read in each. It is still poor: the client resends whole frames, and once its shard seems silent
it probably sends them through the other nodes too: each received over half as much as the leader. Two of the runs had an election. A credit from the node, before a large frame is sent, would be the cure.

**Strangers.** Closing the oldest handshake to admit a new one would close all of them, when thousands of honest programs reconnect at once. So the node stops accepting, and closes only those that are overdue.

**A TLS connection** is charged 32 KiB. With 10,748 of them, each in the middle of a 16 KB record, one took 9.5 KB of Java heap and 29 KB in all.

## The Java heap

No fixed size can do, since the bitmaps have a bit for each slot. Moving them off the Java heap would touch the collector's hottest loops, so the ceiling follows the settings:

| MiB | for |
|---|---|
| 576 | The shares that are on the Java heap, 480 of them; the entry cache, the log's index and HTTP |
| 48 a member | Roots, tickets and sessions at their limits (14 measured, with compressed pointers, which ZGC lacks), the remote SATB queue (16), and buffers |
| 12 bits a slot | Bitmaps. A slot counts at least 8 bytes, and a shard has at most 2^26. In the middle of a mark, 4 bits were measured |
| a 64th of `memory` | The table of pages |
| a 48th of `memory`, and at most 16 a member | The [longer index](disk-bytes.md) of a large member's log |

A member's [claims](contention.md) came later, and are not in its 48: at their limit they take about 8 more, by arithmetic and not by measurement.

That is 1,000 MiB, as before, for `--memory 1g`, and 4,384 for `48g`. It is a sum of worst cases, checked part by part and never all at once. From 1 GiB ZGC doubles its
pages for large arrays; [a node then collects more often](peak-rate.md), and what that does to latency has not been measured alone.

## The same attacks, afterwards

No node ended, before or after a restart of all three where there was one, and an ordinary program was then served by every shard.

| | |
|---|---|
| 200 programs, one call to each of 3 shards | 485 done and 115 refused. The counters said 485 |
| 120 programs, 30 calls to each | 428 done and 10,372 refused. The counters said 428 |
| 8 programs, 30 calls to each of 12 shards | 495 done and 2,385 refused. The counters said 495 |
| 100 sockets on each node, with 7 MiB of a frame | 95 frames dropped on each |

`MemoryBudgetTest` has five such attacks, on nodes with 300 MB of Java heap, and all five fail at `1c855ed`. The simulator draws a budget of some kilobytes for two seeds in five.
