# Making blocking calls quick

**Decision.** The loop wakes one of the threads that a turn has answered, and they wake the rest, as a tree. A thread that is alone spins for up
to 150 µs, and the loop polls for it, while that pays. The bench bounds its virtual threads, and gives each
planner one core to carry them. Many virtual threads share one timer.

**The problem.** The documents recommend blocking calls, and nothing measured them. At `1c855ed` a blocking replan got 40% of the rate of one with futures,
with the loop mostly in the kernel. A read from one thread took 0.29 ms against Redis's 0.08. Each call put two threads to sleep and woke them, and on these virtual machines
a sleep and its waking take tens of microseconds, of time and of processor.

All figures are from 12 cores of a machine whose other 20 were overloaded, and whose host took time from it. Options took turns within one process,
by switches that were not kept. `7fcc7917` has the result, and its parent has `join`. [blocking.csv](../results/blocking.csv) has the replans.

## Many threads

A scratch program read objects of 100 bytes from 4 nodes, each read in a scope of its own, for one second a row.

| reads a second | 64 platform threads | 64 virtual threads |
|---|---|---|
| `join`: the loop wakes each | 146,000 and 151,000 | 265,000, at 7.6 µs of CPU |
| a tree of up to 64, in which each wakes four | 158,000, 159,000 and 186,000 | 257,000, at 5.7 µs |
| each wakes two | 221,000 | |
| the first wakes all | 208,000 | 258,000 |
| each wakes four, in trees of 8 | 229,000 | |
| each wakes four, and a linger of 0.1 ms | 169,000 | |
| **each wakes two, in trees of 15**, in a later and noisier run | 138,000 to 196,000 | 200,000 and 237,000 |

The figures rose as the run went on, but the second `join` came last. So the tree gains, by an amount that these runs don't settle, and its shape is a guess between the best two.
With 8 threads it changed nothing. Replans on virtual threads had a p50 of 2.0 to 2.1 ms against 2.5 to 3.4 with `join`.

A tree makes one thread depend on another, so there are two guards. Platform and virtual threads have trees of their own, since every carrier may be busy. And after 10 ms the loop
wakes whoever has been left.

A conflict in a blocking call used to take two stack traces, and turn one into `StackTraceElement`s. Now it takes one, and leaves it unread. That was not timed by itself.

## One thread

| a read | p50, µs | CPU for each, µs |
|---|---|---|
| both sleep | 176 to 181 | 125 to 132 |
| the loop polls | 113 | 143 |
| the same, yielding between polls | 113 | 143 |
| **the loop polls, and the caller spins** | 63 to 71 | 134 to 155 |

Spinning keeps two cores busy, but costs each call little more than sleeping did. It is only for a thread that finds no other blocked, and only with three cores or more. A spin that
comes to nothing doubles the waits that go without one, up to 255, so slow calls and crowded machines pay almost nothing. `Options.neverSpin` turns it off. Two threads get
no more done than one, 11,700 a second against 13,000, since they often sleep.

**Not built:** letting a lone caller run the loop itself, as in leader/followers. That needs no second core, but a Netty loop belongs to one thread, and other callers' callbacks would run on this one.

## Threads without a bound

The first `bench --blocking` started a thread for each arrival. Offered 70,000 a second from cold, it did 519, and never recovered. Threads that wait for a carrier are a queue that the client
cannot see, so it refuses nothing for them; 46% of the planner's CPU went to the JVM's collector. With 256 threads for each node the same planners did 110,000, with `join` or the tree.
So **that bound, and not the tree, was most of the gain**, and the programming guide now says to have one.

## Where it ended

Two planners on four cores, three nodes on six, data in memory, and steps of 4 s in turn. The target was 75% of the futures' rate.

| offered each second | p99 with futures, ms | blocking |
|---|---|---|
| 80,000 | 3.4 | 7.1 and 9.4 |
| 100,000 | 7.0 | 23 |
| 120,000 | 24 | 94 |
| 140,000 | 28 | 35 |
| 160,000 | overloaded: 105,000 were done | 297 |

So within 10 ms blocking calls did 80% as much, in one coarse run, for 1.5 times the CPU. Without that limit they did more, since they use a planner's second core. An earlier run, in which the host took up to
3.5 s of the cores in a second, had no step of either kind within 10 ms.

## A shared timer

A waiter sleeps for half a second at most, so that it can look after a call whose end was lost. For a virtual thread, to set that timer wakes the JDK's thread for timers, and so does cancelling it. In a profile
that was 5.3 of a blocking replan's 36 µs. Now, once eight threads wait, only one has a timer, and it rouses the others if that runs out (`Sleepers`, `770033a7`).
The loop could not keep that watch, since a dead loop is one of the things watched for. A thread of its own could, but would have to be started and stopped. [Later one did](planner-instructions.md#blocking-calls).

By itself it took a replan from 30.8 to 27.5 µs, in one run of [the scratch program](one-attempt.md#how-it-was-measured). With [the attempt's two steps](one-attempt.md), in turn with `cd79f8ed`, four planners
on eight cores were offered 160,000 a second:

| | before | after |
|---|---|---|
| thousands missed, of 960 | 756, 791, 459 | 0, 0, 0 |
| p99, ms | over 60,000 | 49, 42, 26 |

## A core for the loop, and one for the threads

The bench ran six planners on eight cores, and each JVM had a carrier for every core. A quarter of their time went to waking carriers and putting them to sleep. With `--blocking` and `--planner-cores` it now runs one
planner for every two cores, pinned, with one carrier. That is a change to the bench, and not to the client. It was timed in turn with `020a2a4f`, on a quiet machine, with data on a tmpfs. Futures ran on the machine's other half.

```sh
./driftwood bench --plain --blocking --orders-per-node 100000 --node-cores 16-23 --planner-cores 24-31 \
    --step=rate=140000,warm-up=18,seconds=3 --step=rate={200,260,320}000,warm-up=1,seconds=3 --rate 1000 --warm-up 0 --seconds 1
```

| | six planners | four, with one carrier each | futures, six planners |
|---|---|---|---|
| at 200,000: p99, ms | 38, 83, 32 | 14, 11, 23 | 24, 13, 10 |
| at 200,000: the planners' busy cores | 7.5, 7.8, 7.7 | 5.1, 4.3, 5.0 | 4.0, 4.0, 3.9 |
| at 260,000: p99, ms | overloaded | 187, 29, 215 | 47, 24, 53 |
| at 320,000: thousands done a second | 219, 174, 204 | 279, 320, 281 | 320, 313, 320 |

The aim was 85% of the futures' rate within 10 ms. **These runs do not show that:** blocking calls met 10 ms at no step, and futures at few. Nor was the futures' limit reached, so the last row flatters blocking calls.
