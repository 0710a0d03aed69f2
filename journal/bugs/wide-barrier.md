# wide-barrier: the global barrier passes over a very wide object at one go

**Status.** Open.

**Found by** review.

**How it showed.** On a shard of 5 million objects, shrinking one of 262,143 scattered references during a mark took 5 ms of processor time
on a quiet machine, and 20 on a crowded one or the first time. A transaction's decision may do that to four. TRACE with a full outbox took
2.5 ms, and 16 the first time. In a shard of 64 million slots, a batch of marks that is first to touch every chunk of a bitmap takes 1 ms,
and 5 the first time.

**Cause.** What the barrier catches is replicated state, and must be there when the entry has been applied. That is about 20 ns for each
edge.

**Fix.** Not made. Two that leave the replicated state as it is were tried in a harness, and fell short. These are milliseconds of processor time to empty the widest object, as the
median of 21, on a machine with eight times as much work as cores. So only their proportions mean much.

| | 5 million slots | 60 million |
|---|---|---|
| as it is | 18 | 40 |
| the leader shades nothing until later | 8 | 35 |
| and the mark roots are set in one tight loop, over a copy | 2.9 | 16 |
| only the copy | 0.6 | 0.6 |

The second row would pass the test, which counts only what the leader is told, and would not mend the bug. The third leaves out the local trace's queue and the comparing of two images, and a decision may do it four times.
What is left is a cache miss for each mark root, so only the last row will do: the old and new images must wait, unread, in replicated state.

That was not built, since its safety could not be argued in time. The log would have to say when each part is read, checkpoints would carry the images, and they would need a bound that
neither refuses a write nor gives the cycle up. G8 would no longer hold while an image waits: an object may be marked from it alone, and a mark that came for that since was not logged.
Sending local edges through the remote SATB queue, which has all that machinery, fails on the same point: the mark is acknowledged unlogged, the queue is trimmed, and the next leader frees a live object.

**Tests.** `WideObjectTest.theGlobalBarrierTakesItInPieces`, expected to fail.

**Cost.** None.
