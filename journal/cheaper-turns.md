# What a loop spends outside its shards

**Decision.** Apply entries where they already lie, keep a few send buffers, and put the Java heap in huge pages. Keep ZGC. **The aims of 1.5 µs a replan for Raft and the log, and 1.5 for sockets, are missed:** an overloaded loop spent 2.5 and 2.2.

## Where the time went

Profiles of four nodes' loops, on a shared Xeon. The first is at 260,000 replans a second before these changes. The second is overloaded, at 308,000, with most of them and with changes to the shards. It has larger batches, so the columns can't be subtracted.

| µs for each replan | before | after |
|---|--:|--:|
| the shards and their collector | 8.2 | 6.9 |
| Raft and the log | 2.3 | 2.2 |
| checkpoints | 0.3 | 0.35 |
| sockets, framing and dispatch | 3.5 | 2.2 |

What is left is flat. The largest parts, as shares of the loop, are the kernel's receiving (4%) and sending (3%), `io_submit` (3%), packing (2%), and copies into cold memory: the cache of entries, the log's buffer and the send buffers (1.5% each).

## Each change

The first three are too small for a run of the bench to show, so they are shares of those profiles.

| | before | after |
|---|--:|--:|
| Send buffers are kept by the loop, and not taken from Netty's pool (`f4d6990b`) | 3.3% | 0.5% |
| A follower's second thread reads entries in the cache, and not from a copy (`b8026689`) | 1.3% | 0.9% |
| A leader applies a copy of what it proposed, and does not unpack (`b8026689`) | 1.7% | 1.2% |
| The same with no copy: the batcher lends its buffer (`19bf35fa`) | 1.2% | not profiled; no copy or unpacking is left |
| Unpacking does not ask at each word whether the array ends (`405b60bd`), in a bare loop | 2.55 ns a word | 2.08 |

- **I guessed that the leader's copy would be free.** It cost 0.5%, and an overload had more entries in flight than the 16 that were kept.
- An entry that the second thread reads can't be overwritten, so the cache could have to turn new ones away. Only its newer half is lent, and for one slice. The planted `loan-not-kept` and `proposals-outlive-term` are caught by seeds 8 and 5.
- Unpacking with no checks of bounds took 1.5 ns. That is 2% of the second thread, and not worth unchecked reads of a peer's bytes.

## The JVM was the largest difference

`ReplanCost 30`, four JVMs at once with a core each, on the shared Xeon. Each row is against plain ZGC in the same batch.

| time, against ZGC's | reading | applying | marking | |
|---|--:|--:|--:|---|
| G1 | -6% | -10% | -8% | no barrier on loads |
| G1 with `UseTransparentHugePages` | -13% | -15% | -12% | |
| Serial, with that too | -12% | -12% | -13% | |
| ZGC with that option | 0 | -2% | +1% | it does nothing for ZGC's heap, which is shared memory |
| **ZGC, and `MADV_COLLAPSE` on its heap** (`9fb82703`) | -6% | -4% | -3% | two JVMs each way; reading took 4,106 and 4,113 ns, against 4,306 and 4,442 |

The test's own arrays are in that heap too, so a real node may gain less. It was not timed in a cluster. The kernel took 0.9 s to collapse 700 MB, on a thread that nothing waits for. A heap that grows later gets small pages for the rest.

**G1 would take off another 5 to 10%.** But its pauses [reached 7.5 ms](entry-barriers.md), and grow with what is alive, so `node.options` only says how to choose it. [Inlining](warming-up.md#what-it-cost-once-warm) gave 5% of the rate.

## Weighed, and not built

| | |
|---|---|
| Packing a leader's checkpoint on the second thread | It is 0.8% of the loop, and the bytes would cross between cores twice. Pausing checkpoints altogether took [10% off the median](reaping.md#measured) near the limit |
| Checkpoints half as often | It doubles the log that a restart replays, and the [disk that a node goes round](disk-footprint.md) |

## What is left

The second core is now as full as the loop for a node's first half minute: followers take 43% of it in an overload, the JIT 36%, and sending 7%. A follower that falls 16 MB behind then reads its log from the disk, on the same core.
