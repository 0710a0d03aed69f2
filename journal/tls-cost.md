# What TLS costs a node

**Decision.** Nodes use Netty's BoringSSL where it loads, and read TLS into the loop's one buffer. Programs keep their JDK's TLS, in the bench too, so the client needs no more native code.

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

Plain runs at a similar load made 45 to 55 MB/s. **Whether `--tls` reaches 80% of the plain rate has not been measured.**

With 3,740 connections open, each took about 8 KB of native memory, which is within the 32 KiB that the budget counts. A program whose JDK changed its keys after every megabyte kept its connection.

**A mistake.** Netty goes on after a handshake's task by calling `channelRead` with an empty buffer. The first version swallowed that, and no program could connect. `AdmissionTest` caught it.
