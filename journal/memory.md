# A node's memory

**Decision.** Each object keeps its own header, and the target for memory is missed. Sharing headers met the
target, and added an eighth to a replan's latency.

**The problem.** A node should be resident in at most 1.3 times the payload and references that it stores, plus 300 MB.
It was 13 to 20% over, and we did not know where it all went.

**How we knew.** We sampled one node during a run, with `--node-jvm=-XX:NativeMemoryTracking=summary` and `jcmd`'s `System.map`,
`VM.native_memory`, `System.native_heap_info` and `GC.class_histogram`. Seven shared cores, data in memory, one run each.

```
./driftwood bench --plain --planners 2 --rate 50000 --seconds 60                             # small
./driftwood bench --plain --planners 2 --orders-per-node 714000 --rate 8333 --seconds 90     # large
```

| MB | small: `b56dfe0` | `830e8a1` | large: `b56dfe0` | `830e8a1` |
|---|---|---|---|---|
| fields of the objects stored at the peak, three shards' worth | 457 | 457 | 1,029 | 996 |
| their headers | 57 | 0 | 129 | 0 |
| their slots | 57 | 57 | 129 | 125 |
| holes in pages, spare slots, and `malloc`'s own | 37 | 26 | 89 | 47 |
| the Java heap | 224 | 168 | 197 | 157 |
| freed by the JIT and others, and kept by `malloc` | 48 | 54 | 60 | 51 |
| the JVM's other `malloc`, less the tracking | 19 | 17 | 17 | 18 |
| direct buffers: sockets, the log, checkpoints | 9 | 9 | 8 | 9 |
| the JVM's code 19, classes 18, shared archive 14, compiled code 11, stacks and libraries 8 | 70 | 70 | 70 | 70 |
| sum | 978 | 858 | 1,728 | 1,473 |
| resident, by the kernel | 956 | 834 | 1,703 | 1,452 |
| **the most that any node had in the run** | **961** | **852** | **1,765** | **1,475** |
| allowed, for what was stored | 894 | 894 | 1,637 | 1,595 |
| allowed, if only live objects count | 737 | 737 | 1,548 | 1,548 |

The sums are over, probably because not all that `malloc` holds has been touched. The Java heap shrank for the sake of
[pauses](stalls.md). Before that, only 62 MB of it was live in the large run: 33 of arrays of longs, which are
bitmaps and indexes of logs, and 16 of the latest entries. Export tables are among those bitmaps, and what checkpoints
copy aside did not show at these rates. A heap keeps the pages of its peak, since its garbage is about to come again.

So an object of 64 bytes took 84 to 86, where 83 is allowed, and the rest of the process took more than its 300. With shared headers an object took 75, and the rest about 300.

Later the Java heap was given 144 MB from the start, again for the sake of pauses (`27a0008`). The two runs then had 879 MB against 899 allowed, and 1,461
against 1,586. An idle node went to 264 MB; with the old, small heap it takes 182 to 197. `1bec3ed` added [48 MB more](entry-barriers.md).

## Options for the header

| | |
|---|---|
| A page for each type, with the header beside it | Needs a rule for rare types, which would have a page each. Objects made together would no longer lie together. On paper only. |
| A table of all types, indexed from the slot | The slot has not 8 bits to spare, unless a shard is limited to 2 GB of large objects. On paper only. |
| Four bits in the slot, and 15 headers for each size of cell (`abd0dd4`) | Built, and [taken out again](#what-it-cost). Pages stay as they were, and a sixteenth type of one size just keeps its header. |

Which headers are shared is each member's own business, so nothing changed on the wire or the disk, and limits still count 80 bytes.
Pages now begin on a cache line, so a cell of 64 bytes is one miss rather than two. With 3 million objects in one heap, in four
alternating runs, for each object:

| ns | before | after |
|---|---|---|
| fetch and copy out, at random | 70-91 | 46-54 |
| write | 29-34 | 35-47 |
| trace | 12-14 | 13-17 |
| free | 10-11 | 12-13 |

**Holes.** A full page was not used again until a sixteenth of it was free. With little garbage most pages lose a few cells and
never get there. It is now a 64th. The two changes were measured together: 84 to 86 bytes became 75, and 77 in a run that was overloaded.

## What it cost

The figures above said that sharing headers was nearly free. A whole replan said otherwise. At 165,000/s the median was 5.6 to 6.2 ms, against 4.7 to 5.3
before it, in five alternating pairs. Six changes could have done that, so each was undone by itself, in turn, at 150,000/s:

| | p50 ms | p99 ms | cores of collection, a node |
|---|---|---|---|
| all of them (`8a6a34f`) | 4.8; 3.7; 4.5 | 11.2; 8.0; 10.5 | 0.20; 0.15; 0.17 |
| **without `abd0dd4`** | **4.2; 3.3; 3.9** | 8.4; 6.2; 8.5 | 0.17; 0.13; 0.14 |
| holes at a sixteenth | 4.6; 4.4; 4.8 | 8.9; 9.9; 9.4 | 0.17; 0.18; 0.19 |
| bitmaps in one array | 4.3; 3.9; 4.8 | 8.7; 8.3; 9.9 | 0.17; 0.14; 0.18 |
| the old pace of sweeps | 4.1; 4.2; 4.4 | 16.5; 9.2; 9.0 | 0.18; 0.17; 0.17 |
| a Java heap of 300 MB | 3.6; 4.0; 3.9 | 7.4; 7.8; 9.5 | 0.16; 0.16; 0.16 |

We did not find out why. Replans a second is the number, so `ae5b104` put the headers back, and kept the smaller holes. **The target for memory
is missed again:** the large case takes 1,639 MB where 1,593 is allowed.

## Left alone

- **What `malloc` keeps.** `-XX:TrimNativeHeapInterval=15000` took the small case from 852 to 813 MB. But each trim took 2 to 15 ms, for some of which it holds
  the lock that the loop needs for a new page. We did not measure what the loop felt, and did not think 40 MB worth the risk.
- **The slots' spare eighth.** Which slot comes next is replicated, so changing the rule would change the log's meaning, for one byte an object.
- **Less garbage.** It is a quarter of the small heap's peak, but halving it would double the marking. With a third as much garbage as live objects, a small heap
  is within the target only if that garbage counts as stored.
