# wide-barrier: the global barrier passes over a very wide object at one go

**Status.** Fixed.

**Found by** review.

**How it showed.** On a shard of 5 million objects, shrinking one of 262,143 scattered references during a mark took 5 ms of processor time
on a quiet machine, and 20 on a crowded one or the first time. A transaction's decision may do that to four. TRACE with a full outbox took
2.5 ms, and 16 the first time. In a shard of 64 million slots, a batch of marks that is first to touch every chunk of a bitmap takes 1 ms,
and 5 the first time.

**Cause.** What the barrier catches is replicated state, and must be there when the entry has been applied. That is about 20 ns for each
edge.

**Earlier attempts.** Two fixes that leave the replicated state as it is were tried in a harness, and fell short. These are milliseconds of processor time to empty the widest object, as the
median of 21, on a machine with eight times as much work as cores. So only their proportions mean much.

| | 5 million slots | 60 million |
|---|---|---|
| as it is | 18 | 40 |
| the leader shades nothing until later | 8 | 35 |
| and the mark roots are set in one tight loop, over a copy | 2.9 | 16 |
| only the copy | 0.6 | 0.6 |

The second row would pass the test, which counts only what the leader is told, and would not mend the bug. The third leaves out the local trace's queue and the comparing of two images, and a decision may do it four times.
What is left is a cache miss for each mark root, so only the last row will do: the old and new images must wait, unread, in replicated state.

That was not built then, since its safety could not be argued in time. The log would have to say when each part is read, checkpoints would carry the images, and they would need a bound that
neither refuses a write nor gives the cycle up. G8 would no longer hold while an image waits: an object may be marked from it alone, and a mark that came for that since was not logged.
Sending local edges through the remote SATB queue, which has all that machinery, fails on the same point: the mark is acknowledged unlogged, the queue is trimmed, and the next leader frees a live object.

**Fix.** Rule G11 in [docs/internals/collector.md](../../docs/internals/collector.md). The barrier passes over each run of references that stay at one step, with `Arrays.mismatch`. After 8,192 steps it stops looking, and copies
the rest of the old image's references to a replicated queue. Records in the log then sort that queue, 2,048 at a time, into mark roots and the remote SATB queue. G8 holds, since the queue is
replicated and no leader is passive before it is sorted. It shares the remote queue's bound, and G9 keeps both short. A local trace gives up instead. The outbox's local references go the same way at TRACE.

A first version only queued the local edges, one by one, and a shuffle still took 8 to 18 ms. Most of that was not the mark root's cache miss, but reading each field through the heap and looking for it in the new image.

Milliseconds of processor time to replace an object of 262,143 references, among 5 million, in a harness on a quiet machine. Each is the median of 15, in three runs in turn.

| | before | after |
|---|---|---|
| emptied, local references | 7.6, 6.7, 6.2 | 2.1, 1.9, 1.9, while still being compiled |
| emptied, remote ones | 6.4, 6.9, 6.3 | 0.7, 0.7, 0.7 |
| all replaced, half local | 14.6, 11.8, 10.9 | 0.8, 0.9, 0.8 |
| the very first, in a new JVM | 36, 26, 26 | 11, 11, 16 |

**What is left.** The last row is still over 5 ms. It is interpreted code and the loading of classes, which promise 5 names as a limit. TRACE with a full outbox was not timed again, and nor was
a prepare that stores a very wide image, whose references are pinned one by one.

**Tests.** `WideObjectTest`, and two of `MarkOutlivesLeaderTest`, with a planted bug for each of those.

**Cost.** A write that changes over about 4,000 scattered fields of one object counts as cutting all that follow. The disk's format has a new record, and a new queue in checkpoints.
