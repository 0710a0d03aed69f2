# The JVM and the transport

**Decision.** Drive Netty from our own loop, so that a turn has an end at which to batch. Nodes use ZGC, whose pauses had at
most 0.3 ms of work, with a soft limit that follows the live data.

A packet costs more than the work that it carries, a node may not pause for over 5 ms, and a thousand idle nodes must
be cheap. All figures here were measured on one 32-core VM, on loopback, **while other work kept its load average
between 30 and 130**. Processor times, sizes and medians survive that. Tails do not, and are given as they were seen.

## The loop

Netty's usual event loop decides for itself when tasks run and gives no end of a turn, and batching depends on that
end. So we drive Netty's `ManualIoEventLoop` from our own thread: input, tasks, timers, `endTurn`, then one gathering
write for each link. Timers are our own, since Netty's make garbage and swallow what a task throws.

A frame is copied once on the way out, into pooled native chunks, and once on the way in, into one array that all links
share. Only a frame that spans two reads is copied again. An idle link has no buffer.

| two loops echoing 64 frames of 128 bytes | epoll | the JDK's selector |
|---|---|---|
| processor time to receive a packet and send one | 15 µs | 16 µs |
| Java garbage for each packet | under 0.01 bytes | under 0.01 bytes |
| a 300 µs timer is late by, p50 / p99 | 0.09 / 0.7 ms | 0.8 / 2.0 ms |

The selector sleeps in whole milliseconds. Nodes use epoll on Linux x86-64. A program gets it by adding
`netty-transport-native-epoll` to its class path; its timers are only resends and deadlines, so it does not need to.

## Noticing a dead connection

After a long partition TCP's back-off keeps a healed connection silent for up to a minute. These were weighed on paper.

| option | why not |
|---|---|
| `TCP_USER_TIMEOUT` | needs epoll, and cannot see past a proxy |
| pings on every connection | an idle connection would cost packets, and there may be thousands |
| a ping only after silence | it waits behind megabytes on a slow link, so a busy peer looks dead |
| **the receiver answers any bytes, if it has been quiet for 250 ms** | chosen |

The wait is counted in the loop's own sweeps and not in time, so a node that wakes from a pause does not close all its
connections. The price is that a peer which is stalled for over a second is hung up on, and frames are sent again.

## Security

The cluster's authority signs only nodes, so no host name is checked and nodes can sit behind proxies. Its key is thrown
away. One certificate for all nodes means that adding a node needs no signing, and that one node cannot be revoked
alone. The arithmetic of a handshake runs off the loop.

The first version hung without a word when a program met a foreign certificate: Netty closes the channel before it
throws, so the reason was lost. `AdmissionTest` found that.

One pair of runs, 3 nodes at 10,000 replans a second, gave 6,069 replans for each second of the nodes' processor time
without TLS and 5,384 with it, and 4,335 and 4,124 for the planners'. That is about 11% and 5%, but the runs batched
differently (3.2 and 2.2 packets a replan), so the true cost may be higher. It needs measuring on a quiet machine.

## The JVM's collector

Three idle nodes, in their first minute:

| | resident | longest pause |
|---|---|---|
| Serial, 16 MB young | 117 to 124 MB | 31 to 48 ms |
| G1, aiming at 3 ms | 132 to 139 MB | 18 to 24 ms |
| generational Shenandoah | 162 to 182 MB, and twice the processor time | not captured |
| ZGC | 143 to 180 MB | 49 to 55 ms, in the one run that was captured |

On that machine this table could not tell pauses apart. The safepoint log can. Under load, ZGC's median pause was
0.17 to 0.19 ms, and each run's longest (37 to 271 ms) had at most 0.3 ms of work in them: the rest was waiting for a
thread that the system had not given a core. Serial and G1 copy the log's tail, and so have work that grows with the
live data. So ZGC. **That no pause exceeds 5 ms on two cores of the node's own is likely, and was not shown here.**

Wrong guesses, in order:

1. *A small soft limit keeps ZGC small.* With `-Xmx2g -XX:SoftMaxHeapSize=96m` an idle node burned a whole core. ZGC
   holds back one 32 MB page for large arrays, so it always thought itself nearly full.
2. *Then no soft limit.* An idle node reached 227 MB without ever collecting.
3. *Then a larger one.* With 192 MB the heap took up to 310 MB, for 42 MB of live data.

Now the hard limit is just under 1 GiB, which halves those pages. The soft limit starts at 128 MB, and `SoftHeapLimit` raises
it with the live data, so the first mistake cannot come back under load. A node with 5.3 million live objects, and up
to 6.4 million stored, peaked at 845 MB, down from 895.

4. *The collector's beans report pauses.* They said 1 ms while the safepoint log said 64: they leave out the wait for
   threads. Status now uses the JVM's safepoint counters, and agreed with the log (38 against 37.6 ms).
   [stalls.md](stalls.md) and [entry-barriers.md](entry-barriers.md) have what changed later, in the heap's size and in that measure.

## An idle node

| | resident | share of a core |
|---|---|---|
| 3 nodes, after 5 minutes | 166 to 171 MB | 1.4%, and 1.9% for the coordinator |
| 100 nodes, in their second minute | median 162 MB, most 207 MB | median 4.7%, most 9.6% |

The 100 were serving 15 s after `cluster up`. A young node misses the aim of 2%, as a small cluster's also does (3.5 to
5% in its first minute): it takes about 90 turns a second, too few to get its code compiled soon. ZGC's director
takes 0.4% whatever happens. Micrometer is not loaded until the first scrape.
