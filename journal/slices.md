# Slices of collection

**Decision.** Bound every step of collection, take roots in slices, and share bitmaps rather than copy them. The longest step
went from 10.5 ms of CPU to 2.4.

**The problem.** At 5 million objects a node one slice took 7.7 ms, and one 6.1 ms after a failover ([stalls.md](stalls.md)).

**How we knew.** A scratch build timed each kind of slice, and each of the collector's records as it was applied, by the
thread's own CPU time, since other work shared the cores. Three nodes had two cores each, with their data in memory:

```
./driftwood bench --plain --nodes 3 --orders-per-node 714000 --rate 6250 --seconds 120 --kill-at 80 --restart-at 90
```

| longest, in ms of CPU, at full size | before | after | cause | what was done |
|---|---|---|---|---|
| becoming leader | 7.4 | 2.4 | It copied the live bitmap as `exported`, and began the mark. | `unexported` starts empty. What is left is a new JVM's first time. |
| applying ARM or TRACE | 9.4 | 0.7 | Up to seven passes over bitmaps; and streams, first used when a program left. | Roots are taken a word at a time, in slices. Q2's old objects are worked out then, not copied. |
| beginning a local collection | 5.7 | 0.7 | A dozen passes, and every loan. | The same. A loan that ends before its turn is shaded first. |
| looking for local garbage | 4.2 | 1.2 | One loop over all the words that had none. | `SweepBatcher` |
| applying FREE | 10.5 | 0.5 | 4,096 objects, each with several cache misses. | 256 in a record, and eight records in flight. |
| marking | 3.9 | 1.8 | Cold code, and a lambda first used at the first resend. | It looks at the clock every 512 objects and references, and stops after 0.3 ms. |
| applying SWEEP | 1.6 | 1.5 | Up to 2,052 objects. | Nothing: shorter ones would come more to a turn. |
| beginning a checkpoint | 6.8 | 2.2 | It copied four bitmaps and `owed`. | It shares their chunks, and a bitmap copies one before changing it. |

Each column is one run, but for the last figure, which is the worse of two. In the other run after, no slice took over 1.6 ms of CPU, and the
bench reported 3.0 by the clock. Marking is no slower: run in turn, the longest cycles took 1.9 s after and 2.4 before, though the host's drift is as large.

So the suspect, whole bitmaps, was about half of it. Two more causes were found by reading, and timed on one shard with no network:

| | before | after | |
|---|---|---|---|
| sweeping 400 MB of 2 MB objects during a checkpoint | 36 ms | 0.4 | A stretch ends at 256 KB of large objects. A bitmap says which are large, so small ones cost no look. |
| TRACE with 16,384 named roots and as many tickets | 6 ms | 0.1 | The leader walks them in slices, behind the barrier that pins had already. |

## Options

- *Clear bitmaps by an epoch for each chunk.* Every read would compare epochs. Swapping the chunk for an empty one costs a read nothing, and a write one comparison.
- *Drop cleared chunks and allocate new ones.* Simpler, but megabytes would live just long enough to reach the JVM's old generation. They are kept and zeroed on demand.
- *Take roots from frozen copies.* It needs no argument about what changes meanwhile, but doubles the bitmaps. G8 already
  lets a leader start at any moment, so it may read each word at another.

These were weighed on paper. Members of an earlier build apply ARM and TRACE differently, so the wire's and the disk's versions were raised.

## What is left

Slices were later [given one budget for the turn](bugs/timing-5.md), since their sum had no bound.

- **First times.** A JVM's first checkpoint took 2 to 7 ms, and its first leadership up to 3, at any size. That is the linking of classes and
  lambdas, which is why slices now make none.
- **Two slices of 7.5 and 9.5 ms** came in the same second of loading, on two nodes, in the second run. One marked and one applied marks, and nothing in
  either is unbounded. They were not explained.
- **A short slice can still lose its core.** One took 8.0 ms by the clock and 0.09 of CPU, on cores that other work could use.
- By reading, still done at once: the replies kept for programs, and the pins, at the start of a checkpoint; a program's loans (65,536 at most) at its
  notice or expiry; the search for a free slot; and zeroing every chunk that one batch of marks is first to touch, 8 MB in the largest shard.
