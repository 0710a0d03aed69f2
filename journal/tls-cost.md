# What TLS costs a node

**Decision.** Nodes use Netty's BoringSSL where it loads, and read TLS into the loop's one buffer. Programs keep their JDK's TLS, in the bench too, so the client needs no more native code.
An open connection's records go straight between the engine and the loop's buffers. **`--tls` does about four fifths of the plain rate, and misses the aim of 85%.**

**The problem.** TLS added 21% to the nodes' time, and took their garbage from 38 to 312 MB/s. The cipher itself was little of that.

- Each read took a pooled buffer of 255 KiB, since Netty's handler keeps what it is given. The pool's chunks are 1 MiB, so they were allocated, zeroed and freed all the time. Now the handler is given only whole records.
- The JDK's engine made garbage in proportion to the traffic.

**Measured** once each, with three nodes at 30,000 replans a second, on five cores of a busy machine, while the JIT was still at work. These figures only steered. The two changes were made together, and the profile tells them apart.

| | before | after |
|---|--:|--:|
| allocating buffers, of the nodes' samples | 2.7% | 0.8% |
| the engine's wrap and unwrap | 3.1% | about 2.2% |
| the whole of the loop that has the sockets | 21.4% | 16.4% |
| Java garbage | 182 MB/s | 54 MB/s |

Plain runs at a similar load made 45 to 55 MB/s.

With 3,740 connections open, each took about 8 KB of native memory, which is within the 32 KiB that the budget counts. A program whose JDK changed its keys after every megabyte kept its connection.

**A mistake.** Netty goes on after a handshake's task by calling `channelRead` with an empty buffer. The first version swallowed that, and no program could connect. `AdmissionTest` caught it.

## Past Netty's handler

In a profile of an overloaded node, sockets took 24.6% of the loop with TLS, and 10.8% without. Of the difference, the cipher was about 3.8 points, BoringSSL's copies 3.9, and Netty's handler most of the rest.
That took a pooled buffer and a promise for each record, and handed on each by itself, so most large frames were copied once more.

`TlsRecords` (`d9d60f82`) calls the engine itself once the hellos are done. These are µs of a loop, to receive a packet and send one, from `LoopPrices`. The two builds ran side by side on a shared Xeon, three times.

| | plain | TLS before | TLS after |
|---|---|---|---|
| a node, 300 bytes on each of 64 links | 8.7 to 9.3 | 13.2, 17.1, 16.1 | 12.8, 15.6, 14.3 |
| a program | 10.2 to 10.9 | 19.5, 23.4, 22.8 | 18.9, 22.3, 21.6 |
| a node, 300 bytes on one link | 11.4 to 15.6 | 17.3, 17.9, 25.1 | 14.8, 16.2, 22.3 |
| a program | 19.6 to 25.4 | 27.6, 34.9, 34.1 | 24.6, 31.5, 32.3 |
| a node, 40 KB on each of 8 links | 22.0 to 24.6 | 57.4, 65.1, 54.3 | 48.7, 53.7, 47.2 |
| a program | 29.0 to 30.6 | 75.3, 80.7, 72.7 | 72.9, 77.8, 71.5 |

So it takes about a quarter off what TLS adds on a node, and less in a program. **The bench can't show that gain.** These are thousands done a second in an overload, by four nodes on 8 cores of a quiet EPYC and its disk, in turn.

| `bench --plain` | plain | `--tls` | `--tls` before |
|---|---|---|---|
| 480 offered, at `d9d60f82` | 392, 363, 454 | 295, 270, 372 | 237, 345, 303 |
| 420 offered, at `c19f4e6a` | 380, 420, 416 | 314, 302, 362 | |

That is 72 to 87% of the plain run beside it. In the second row every run did the whole of 350, with a median of 4.5 to 6.1 ms plain, and 11 to 20 with TLS. The disk was slow in so many steps that **the best rates within 10 ms could not be compared.**

**What stands in the way.** The engines alone are 10 to 14% of a node's loop there, and 8 to 12% of a planner's. By the Xeon's profiles, a third of a node's is the cipher, and as much again BoringSSL's copies: one of each record that leaves, and two of each that comes.

| | |
|---|---|
| Encrypt on the sending thread | Not built. It would take 5% off the loop. But an engine has one lock for both directions, so the loop's reads would wait for a thread that may have lost its core |
| Give the JDK's engine arrays, and not native buffers | Tried once, and not kept: a program took 24.0 µs against 26.8, and 91 against 101 for large frames, within the spread of the runs above. It needs a second path |
| The kernel's TLS | Not tried. Neither engine has an interface for handing over its keys |

`TlsStreamTest` now has the JDK change its keys after each megabyte. At 64 KB the stream stops against BoringSSL, with the old code too. The JDK's own limit is 137 GB.
