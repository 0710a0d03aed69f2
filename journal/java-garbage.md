# A node's Java garbage

**Decision.** Use objects and buffers again on every path that runs for each entry, sync or mark, and count who has an entry ourselves. Four nodes at 80,000 replans a
second now make 7.0 MB/s, where `1c855ed` made 47. **That is 0.15, and misses the aim of a tenth.** The thread that woke every millisecond for the sake of the JVM's pauses is gone.

**The problem.** Each collection of the Java heap [slows the turns after it](entry-barriers.md). An [earlier try](peak-rate.md) got to 30 MB/s.

**How we knew.** JFR's allocation events, with small buffers for each thread so that they are frequent, added up by the line of ours that allocated. The bench now reports the sum as `java_garbage_mb_per_s`.

```
./driftwood bench --plain --rate 30000 --node-jvm=-XX:TLABSize=16k --node-jvm=-XX:-ResizeTLAB
```

| what | share, when it was found | what was done |
|---|---|---|
| The lists in a program's root updates | 24% | They are read where they lie, into an array that is kept. |
| MicroRaft's entries, and its messages for each acknowledgement | 24% | Entries are used again once it has forgotten them, and the handler is skipped. |
| The disk's tasks | 13% | Writes are used again. |
| Frames of marks | 9% | The spare ones outlast a cycle. |
| A root set that overflowed, and grew again | 15% | It keeps its array, unless memory is scarce. |
| MicroRaft's count of who has an entry | 23% | `Consensus` counts. |
| Entries read back from the disk | not profiled; a run with such reads made 38 MB/s | A cursor uses its buffers again. |
| Full entries that wait for the log | 54%, in an overload | The same. |

**Counting is Raft's commit rule,** which we had wanted a library to own. But MicroRaft's makes an array and two iterators each time, and the compiler removes none of them. Ours is twenty lines.
`CommitTest` holds it to MicroRaft's through random changes of term and members, as `ExtendTest` does for appends.

**The wrong guess** was that garbage follows the load. It follows entries, syncs and turns, and there are nearly as many of those at 20,000 replans a second as at 80,000: `1c855ed` made 25 MB/s there. A profile
taken on crowded cores, where batches are large, hides much of it.

## What is left

It is flat: two queue nodes for each sync, the log's index while it is still growing, the hand-over of a follower's entries, and a long tail of heartbeats, statuses, placement and polls, some of which is the bench's own asking.

## The tuning

Collections are rarer and no shorter, and the bound of 5 ms is on the longest. So the flags and the placing of the JVM's threads stay. The [wake-up](stalls.md#fourth-look-a-flight-recorder) went (`452d039b`): it took 1 to 3% of a
node's processor time, to turn 11 pauses of over 3 ms in 2,700 into 5. One run of 50 s without it had no pause or slice over 1.4 ms. No long run has been made.
