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
| 2-4 ms in each planner, every second | G1's young collections. | Planners used ZGC, and now Shenandoah. |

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

## Second look: ask the scheduler

After all that, ten minutes still had a slice of 5.25 ms and a JVM pause of 11. We blamed the machine's page faults, and an
unknown lock. Stacks taken by another Java thread could not settle it, so we traced the nodes' cores from outside, and matched
each slow turn with what ran on both cores meanwhile:

```
perf record -k mono -C 0-7 -g -e cpu-clock/period=500000/ -e sched:sched_switch    # nodes with -XX:+PreserveFramePointer
```

| stall | cause | what was done |
|---|---|---|
| 7 and 22 ms | Any array of over 256 KB makes ZGC commit a page of 16 MB, on the loop or under a lock that it needs. Ours were the log's index, bitmaps and a checkpoint's head. | `LongQueue`, `Bitmap` and `Pieces` hold them in chunks (`151aaae`). |
| 3-5 ms after a pause | The loop waited at ZGC's lock behind `ZDirector`, which had been woken, and was queued on the other core until the next tick. | The JVM's brief threads share the loop's core. |
| 1 ms around each pause | The JVM's notifications, which we had asked for to measure pauses. | `Safepoints` reads two counters after each turn. |
| 3-6 ms | The loop committed a small page as the heap grew. Found by [torture](torture.md). | The heap starts at 144 MB, touched (`27a0008`). An idle node takes 264 MB for it. |

Where the brief threads should run was tried on four nodes at once, one way on each, with a collection every 0.3 s. Of about 465
pauses each, the longest was 2.3 ms with them on the other core, 4.2 on either, 4.0 with only ZGC's on the loop's, and
**1.1 with all on the loop's**. A second run gave that 1.0 and 3.4, against 4.1 and 4.4 with ZGC's drivers left out.

Ten minutes at 130,000/s then had a longest slice of 2.5 ms and a longest JVM pause of 2.9. **Part of that is the measure.**
The old one added up to three pauses, rounded each, and counted a wait for ZGC's worker in which the loop ran on: once 37 ms,
while no turn took over 7. The longest turn, which is measured as before, went from 16 to 8.3 ms.

More wrong guesses:

- *Slow turns with no pause near are the host's page faults.* The guest's timer never missed 1.5 ms in 108,000 samples of one core.
  They are cold code: the interpreter, and a lambda's first use, which takes 3 ms. For a while a bug in our script showed gaps that were not there.
- *The JIT and ZGC's worker should be niced.* Waits for pauses became waits for the JIT's queue, as long and about as many.
- *Without branch profiles (`-XX:-C1ProfileBranches`) a first repair throws away no code.* It still had 75 deoptimisations in a second, against about as many.

## Third look: follow the slow probe

From outside, promise 5 still failed in about one calm spell in eight. So we traced all 24 cores through torture's calm spells, and for each slow probe listed
every thread on its path that was awake for over 1.3 ms, with what it ran or waited behind. The JVMs logged their classes and deoptimisations
beside that. A scratch copy of torture with longer spells gathered these traces; the test itself was not changed.

| turn | cause | what was done |
|---|---|---|
| 4 ms, the commonest | The coordinator wrote a status, or planned, just after a phase of ZGC. | Both run aside, from an `Outlook` or a frozen `Census` (`0af8774`). |
| 12 ms | A restarted node's first checkpoint linked a dozen lambdas and threw away 20 pieces of compiled code. | A small member rehearses one 1.5 s after it starts. The second then took 5.6 ms, and `a2be8da` took out the lambdas that it met first. |
| 1 to 2.5 ms, at several hops | Slices of marking, in code that was not yet fully compiled. | They stop by the clock ([slices.md](slices.md)). |
| 3 to 7 ms | Any turn just after a phase of ZGC. No one function stands out. | Not shortened, but made rarer: a node makes 7.9 MB of Java garbage a second where it made 17.7 (`553c7cc`, at 30,000 replans/s). |

Tried for that last row, on nodes side by side and then swapped, with a collection every 0.3 s. The figure is the total of the slow turns that followed a phase, in ms:

| | |
|---|---|
| as it is | 184, 151, 57, 58 |
| less inlining; far less | 205, 273; 463, 533 |
| more inlining and compact headers; with huge pages too | 183, 71, 175, 80; 44, 34, 71, 79 |
| compact headers; huge pages; both | 99, 87; 43, 104; 113, 90, 126, 68 |

So the cost grows with the number of compiled methods. More inlining looked like a gain for two rounds and was not in the next two, and nothing was kept.

More wrong guesses:

- *Linking every lambda once at the start would make its real first use cheap.* It went only from 1.0 to 0.63 ms.
- *Shenandoah, which suits [planners](planner-cpu.md#the-planner-as-the-limit), would suit nodes.* In a node's small heap it sometimes collected without a break, and p50 doubled.

The log's thread also still waited for ticks, behind a follower's errands: a short slice lets a thread in only until it has had its share. With `--loop-core`, the threads that
it competes with are now niced, all equally. Switched every 0.2 s in one run, p50 fell by 5% and p99 by 7%. Side by side, niced nodes had 390 and 391 syncs of over 2 ms, against 842 and 683, and no longer pauses.

## What is left

- **A turn just after a phase of ZGC** still takes up to 7 ms under a tracer on a busy host. Only a node that made no Java garbage would be free of it.
- **A thread on the second core** can hold up a pause until the scheduler's next tick, 4 ms here, or the one after. Pauses of 5.5 to 8.5 ms were seen that way
  or not explained, while other work shared the machine. On a quiet one, a run of 22 s that began 15 s after the load had a pause or slice of 6.7 ms.
  Ten minutes at `a2be8da` had a JVM pause of 13.4 ms and a slice of 5.3, neither traced. Whether nicing has a part in so rare a pause is not known.
- Linux sometimes leaves two nodes' loops on one core for 10 ms while others idle. `--loop-core` prevents that; torture does not use it.
- **A node's first repair** has some 60 deoptimisations and 20 first uses of lambdas within a second, and so a dozen turns of 3 to 7 ms.
  Only running that code beforehand would prevent it.
- Without `--loop-core`, on two cores, one run at 150,000/s had a p99 of 21 ms, against 10 to 15 for its neighbours.
- A Java heap of 300 MB had median latencies of 3.6 to 4.0 ms, against 3.7 to 4.8 with 144, which is within the hosts' drift. We kept the memory.
