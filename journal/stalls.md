# Stalls

**Decision.** Trace each slow turn and remove its cause: pace checkpoints and sweeps, load classes early, keep arrays small,
and have Linux run the loop and the log ahead of the JIT and ZGC. With quicker reads, that took the rate within 10 ms from
under 40,000 to 135,000.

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
| turns of 4 ms | The loop waited for an executor's lock, whose holder had lost its core. | `OffloadThread` has no lock. |
| syncs of 8-18 ms | The log's thread woke behind the JIT or ZGC, and waited for the scheduler's tick. | `ThreadPriorities` asks Linux for short slices. |
| safepoints of 15-30 ms | ZGC ran every second or two, and a young collection waited for an old one to walk the compiled code. | `SoftHeapLimit` leaves room for 12 s of allocation, up to 128 MB. |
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
| 7 and 22 ms | Any array of over 256 KB makes ZGC commit a page of 16 MB, on the loop or under a lock that it needs. Ours were the log's index, bitmaps and a checkpoint's head. | `LongQueue`, `Bitmap` and `ChunkedBuffer` hold them in chunks (`151aaae`). |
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
| 4 ms, the commonest | The coordinator wrote a status, or planned, just after a phase of ZGC. | Both run aside, from an `StatusSnapshot` or a snapshot of `NodeLiveness` (`0af8774`). |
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

## Fourth look: a flight recorder

Ten minutes at `a2be8da` still had one JVM pause of 13.4 ms. That is too rare to trace by luck, so `perf record --overwrite --switch-output=signal` kept
the last second of each core, and a scratch build had it saved after every slow pause, slice or turn. Five minutes gave these:

| stall | cause | what was done (`0dd5c9e`, `f165629`) |
|---|---|---|
| pauses of 3 ms and more | A pause waits for every Java thread. One was queued on the second core behind the JIT, which works on through pauses. Linux ends a slice only at a tick or a wake-up, and in a pause nothing wakes. So each thread ahead costs up to a tick, 4 ms. | The JIT is niced below the rest, and a thread wakes on that core every millisecond. |
| a slice of 4.2 ms | The same, for the lock on the JIT's queue. | The same. |
| turns of 5 to 6.6 ms, and a slice of 3.2 | `ZDriverMajor` freed old compiled code. We had put it on the loop's core as a thread that runs for microseconds. | `-XX:-ClassUnloading`. Old code now stays. |
| turns of 6 and 8 ms | ZGC had given memory back after 30 s, and three threads fought to commit it again. | It waits the usual 300 s. |
| a slice of 6.0 ms, a turn of 5.5 | The core's own timer did not fire for 3.0 and 4.6 ms: the host had taken it away. | Nothing can be. |

The first could then be had at will: a collection every 0.2 s, and two processes on each second core that stood in for the JIT, at its niceness. Of 550 to 700 pauses on each
of four nodes side by side, without class unloading:

| | over 3 ms | over 5 | longest |
|---|---|---|---|
| as it was (two runs) | 44; 99 | 12; 31 | 9.0; 10.0 |
| `VM Thread` on the second core, where its polling might end slices | 34 | 9 | 28.2 |
| a wake-up every 1 ms; every 0.5 ms, with shorter slices | 42; 36 | 19; 10 | 9.9; 8.8 |
| the JIT niced to 19 | 9 | 1 | 5.6 |
| both (two runs) | 1; 7 | 0; 2 | 4.5; 5.7 |

The wake-up alone does little, since it too is a Java thread, and stops in the pause after waking once. But once is enough when the JIT is far over its share. With one stand-in and the nodes swapped
between two runs, 2,700 pauses had 5 over 3 ms with it and 11 without. These counts include the host's own stops. So the wrong guess above, that nicing the JIT gains nothing, was right about the common
pause and wrong about the rare one.

**That was too much.** Ten minutes at 176,000/s with the JIT at 19 had no pause over 2.8 ms, but one turn of 112, and a run with a kill had one of 388. The recorder caught two more, of 206 and 341.
The JIT had lost its core while replacing a method. A thread that calls that method spins in the JVM until it has finished, and here it was the log's, with 68 times the JIT's share.
The loop waited for a lock that the JIT held. So no two threads may be far apart. Under the same stress with one stand-in, on two nodes each, of about 890 pauses:

| niceness of errands, and of the JIT | pauses over 3 ms; over 5 | the log's share over the JIT's | p50 and p99 at 115,000/s, switched every 0.2 s |
|---|---|---|---|
| 10 and 10, as before, with the wake-up | 11; 3 | 9 times | 3.86, 8.7 |
| 0 and 10 | 3; 0 | 9 | |
| 4 and 10 | 6; 0 | 9 | |
| 0 and 7 | 1; 0 | 5 | 3.99, 9.1 |
| **3 and 10** | not run; the two are as far apart as at 0 and 7 | 9 | 3.82, 8.7 |

**What the wake-up cost** (it has [since gone](java-garbage.md#the-tuning)). Switched every 0.1 s at 125,000/s, p50 was 2.20 ms with it and 2.24 without, p99 4.8 and 4.5, and p99.9 8.4 and 9.5.

Five minutes on a quick and quiet host had a few slow turns left. They came 120.0 s apart, on several nodes at once, in ordinary code. They were [the machine's](#the-machines-own-stall-every-two-minutes).

## Fifth and sixth looks: cold code

We guessed that a failover would always pause as a node's first ten seconds do, since it too runs new code. Of 24 runs with a kill, only one
did for certain, and we changed nothing. Then an hour of torture failed again, and a trace of 19 slow probes had eight kinds of cause, none of them
more than four times. That led to [linking at build time](prelinking.md), and the next failure to [ZGC's entry barriers](entry-barriers.md).
The runs are in [results/stall-traces.md](../results/stall-traces.md).

## The machine's own stall, every two minutes

The slow turns that came 120.0 s apart are the machine's. In three separate clusters, started at different times, real-time sentries on most or all cores were over 3 ms late for a stretch of 60 to 230 ms. It came at seven
times, each 74.3 to 75.0 s past a multiple of 120 s of the *machine's* uptime. In one of those runs, at 150,000/s with data in memory, 170 s had 43 turns of over 5 ms. A sentry was late for over a quarter of each, and all but one came in
two such stretches. They also gave its longest turn, of 35 ms, and its only two slow seconds, which made its p99.9 36 ms. So on this machine a run of ten minutes meets five, which is about a thousandth of its time.
It was not what failed the hour at `f165629` or at `4b52575`.

## What is left

- **[A turn just after a phase of ZGC](entry-barriers.md)** still takes up to 7 ms on a busy host. Only a node that made no Java garbage would be free of it.
- **A thread on the second core** can still hold up a pause for a tick, if the one wake-up does not give it the core. Without `--loop-core` nothing is niced or woken, and it can take several.
- **The spin** above can still happen. At a ninth of the core it should last 10 to 40 ms, as it could before.
- **The host** stops a core for 3 to 8 ms now and then. A pause or slice that this falls in is reported at its full length.
- The loop still commits a page, for 2 to 3 ms, whenever the Java heap passes its peak of the last five minutes.
- Linux sometimes leaves two nodes' loops on one core for 10 ms while others idle. `--loop-core` prevents that; torture does not use it.
- **A node's first repair** had some 60 deoptimisations and 20 first uses of lambdas within a second, and so a dozen turns of 3 to 7 ms.
  The lambdas are now linked beforehand. Only running that code would prevent the rest.
- Without `--loop-core`, on two cores, one run at 150,000/s had a p99 of 21 ms, against 10 to 15 for its neighbours.
- A Java heap of 300 MB had median latencies of 3.6 to 4.0 ms, against 3.7 to 4.8 with 144, which is within the hosts' drift.
