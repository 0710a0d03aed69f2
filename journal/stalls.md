# Stalls

**The problem.** At 100,000 replans a second most seconds had a p99 of 11 to 20 ms, and a few had 50 to 100. One stall of 40 ms
every four seconds, in any of seven processes, is the whole of the worst 1%. A profile can't show that.

**How we knew.** A scratch build logged every turn, sync and errand of over 3 ms, took the loop's stack when a turn was late,
and lined these up with the JVM's logs of safepoints and deoptimisations. The causes came one behind another. Most were
judged by whether their own stalls went away, on a machine with other work, and not by separate timed runs.

| stall | cause | what was done |
|---|---|---|
| p99 of 40-66 ms for seconds | Three checkpoints at once on each node, at 200 MB/s, and unthrottled once a sweep made them copy. | One large one at a time, in 16 KB chunks, at half the pace of the log. |
| errands of 13-18 ms | A sweep came in one rush, and under a checkpoint each free was a cache miss. | Sweeps keep the pace of allocation, and fetch ahead. |
| 14 ms, then errands of 30-80 | The first checkpoint loaded classes, which threw away the compiled code of `apply`. | `Preloader`, and an early, cheap first checkpoint. |
| slices of 7-8 ms | A loop over a shard's bitmap that runs once a cycle stays in the interpreter. | It is made of `Bitmap`'s small loops, which are compiled once. |
| turns of 4 ms | The loop waited for an executor's lock, whose holder had lost its core. | `SecondThread` has no lock. |
| syncs of 8-18 ms | The log's thread woke behind the JIT or ZGC, and waited for the scheduler's tick. | `RightOfWay` asks Linux for short slices. |
| safepoints of 15-30 ms | ZGC ran every second or two, and a young collection waited for an old one to walk the compiled code. | `JavaHeap` leaves room for 12 s of allocation, up to 128 MB. |
| 2-4 ms in each planner, every second | G1's young collections. | Planners use ZGC. |

Together with [reads.md](reads.md), this took the highest rate that qualifies from under 40,000 to 135,000 or more.

## Wrong guesses

- *The JIT should compile rare branches too* (`PerMethodTrapLimit=0`). We had chosen that against deoptimisation. It also turns
  off intrinsics, so a tenth of a planner's time went on allocating lambdas, and it does nothing for a class that is not
  loaded, which was the real cause. Removed in `c77af33`. The first large checkpoint can still cost one turn of 20-37 ms.
- *Background threads should run only when the core is idle.* `SCHED_IDLE` gave a pause of 144 ms: a safepoint waits for them.
- *A larger young generation makes G1's pauses rarer and no longer.* With 600 MB and two threads they took 8 to 17 ms.
- *Class unloading is the stretch that ZGC can't leave.* Without it the stretch was as long.
- *BBR's pacing delays small packets.* Reno could not be told from it.
- *Huge pages*, again. A dependent miss fell from 430 to 260 ns, but batched ones only from 16 to 13, and each first touch
  stalled for 4 ms.

## What is left

- Up to 8 ms as ZGC begins to mark, with a safepoint of 0.2 ms. The suspect is a lock held by its thread, which shares a core
  with three others. Turns of 3 to 5 ms with no safepoint near are probably the machine's page faults. Neither is proved.
- Without `--loop-core`, on two cores, one run at 150,000/s had a p99 of 21 ms, against 10 to 15 for its neighbours.
- The trade with memory: room for 20 s, up to 256 MB, held JVM pauses to 2 and 5 ms in two runs, and cost about 80 MB more.
