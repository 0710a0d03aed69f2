# Making blocking calls quick

**Decision.** The loop wakes one of the threads that a turn has answered, and they wake the rest, as a tree. A thread that is alone spins for up
to 150 µs, and the loop polls for it, while that pays. The bench bounds its virtual threads.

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
