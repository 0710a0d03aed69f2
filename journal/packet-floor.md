# How cheap a packet can be

**Decision.** Programs keep the JDK's TLS, packets keep going through Netty, and the simulator keeps its prices. A plain packet is within a quarter of what C pays, so **packets were not made cheaper.**

**The problem.** A packet each way seemed to cost us 12 to 14 µs, and 21 to 42 with TLS, where C took 4.5. At 400 nodes packets are over half of a node's time.

**The wrong guess** was that figure for C. It had both ends on one thread, so no socket's memory ever moved between cores, and nobody was woken. `tools/trial/packets.c`, in `489ca638`, does what `LoopPrices` does.
In our own profile about three quarters of a plain packet is the kernel's.

Three runs on a quiet EPYC of 32 cores, with the variants side by side. Times are µs of one loop, to receive a packet of 300 bytes and send one.

| 64 links | the node | the program |
|---|---|---|
| C, once warm | 7.1, 7.6, 7.2 | 7.8, 8.3, 8.0 |
| plain, with Netty's pool of buffers | 9.6, 9.2, 10.2 | 10.4, 9.9, 10.8 |
| **plain, with [kept buffers](cheaper-turns.md)** | 9.4, 9.8, 8.9 | 10.1, 10.5, 9.7 |
| **TLS: BoringSSL on the node, the JDK's in the program** | 13.1, 12.1, 14.4 | 15.6, 14.1, 17.1 |
| TLS: BoringSSL on both | 13.1, 13.7, 14.3 | 14.6, 14.8, 15.4 |

With one link, where each packet has a sleep to itself, the node took 14 to 24 in C, 18 to 49 plain, and 55 to 60 with TLS.

## BoringSSL in programs

It saves under 1 µs of 15, which is within the spread. In profiles of planners at 30,000 replans a second each, one run each on a shared machine, TLS was 14% of the loop with the JDK's and 9% with BoringSSL.
For that, the client's jar would need a native library for every system, or a second path for those without. Not taken.

On a node about half of TLS's time is in Netty's engine and handler, and a fifth is the cipher. Giving the handler kept buffers might save 1 µs. Not built.

## `--tls` against plain

Two clusters of four nodes ran side by side, with their logs in memory, three times, and changed places once. These are thousands done a second, as the mean of steps that offered 380, 460 and 540.

| | | | |
|---|--:|--:|--:|
| plain | 304 | 345 | 320 |
| `--tls` | 314 | 315 | 291 |

So it does about 0.91 of the plain rate in an overload. In the first run the JIT was at work throughout. **The best rate within 10 ms was not searched for,** and may compare worse: at 300,000, in the other two runs, plain kept up with a median of 12 to 14 ms, and TLS just fell behind.

## The simulator's prices

It charges 10 µs at each end of a packet, and 5 for TLS. With 64 busy links we measured half of each. But among 400 nodes a turn has only a few packets, on cold sockets, and there the prices hold: a packet each way with TLS, a turn and a sleep come to 60 µs, against
the 55 to 60 above. They were also [fitted to a real node](dear-packets.md). To halve them would flatter every simulated figure, with no change in the product.

## In a real node that has little to batch

Three nodes with TLS did 2,000 replans a second each, as among 400, with `-Ddriftwood.grouping=thrifty`. These are shares of one profile, on a shared Xeon, before [TLS went past Netty's handler](tls-cost.md#past-nettys-handler).

| | a node's loop | a planner's |
|---|--:|--:|
| sending, in the kernel | 8.5% | 17% |
| receiving | 4% | 5% |
| waiting and being woken | 5% | 7% |
| TLS | 14% | 17% |

A packet already takes one system call at each end, and a turn about one to wait. So TLS was the only part to cut. On that machine C took 3.6 to 3.8 µs for both ends of a packet on one thread, and we take 8.7 to 9.3 to receive one and send one between two cores.

- **io_uring lost.** Netty's, with a ring of buffers, ran once beside epoll in `LoopPrices`. A node took 12.7 µs against 10.3 on 64 links, 17.5 against 16.7 on one, and 31 against 29 for large frames. It takes a turn more for each exchange, for the write's completion.
- **Two nodes already share one connection** (`ConnectionDeduper`), whatever [an earlier entry](relays-through-stalls.md) supposed. Under load, `ss` showed under ten segments on the other.
- But in that run 23% of the segments that the listening ends sent were still bare acknowledgements. The profile has the kernel send them from within our read, a moment before our own frames could have carried them. That is 1.6% of a node's loop, and a whole packet to a network that is short of them. Nothing was tried.

No price in the simulator changed.
