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

Slices were later [given one budget for the turn](bugs/timing-5.md), since their sum had no bound, and [traced again](#again-under-load).

- **First times.** A JVM's first checkpoint took 2 to 7 ms, and its first leadership up to 3, at any size. That is the linking of classes and
  lambdas, which is why slices now make none.
- **Two slices of 7.5 and 9.5 ms** came in the same second of loading, on two nodes, in the second run. One marked and one applied marks, and nothing in
  either is unbounded. They were not explained.
- **A short slice can still lose its core.** One took 8.0 ms by the clock and 0.09 of CPU, on cores that other work could use.
- By reading, still done at once: the replies kept for programs, and the pins, at the start of a checkpoint; a program's loans (65,536 at most) at its
  notice or expiry; the search for a free slot; and zeroing every chunk that one batch of marks is first to touch, 8 MB in the largest shard.

## Again, under load

0.2.0 had turns of collection of 6 to 15 ms beside a restart, 42 and 47 in an overload from cold, and 8 to 12 of processor time with 67 million slots or 61 leaders on a loop.
**Now ten minutes at about 70% of the peak have none over 3.1 ms. An overload from cold still has 8 to 9, and a restart 6 to 8, so the aim of 5 is missed in those.**

[probe.py](slices/probe.py) times the collector's methods in a copy of the sources. [loads.py](slices/loads.py) runs three loads side by side, and [Slots.java](slices/Slots.java) fills one shard with 66 million objects.
[Every run](../results/pauses.csv) on quiet cores is recorded. The long turns were of two kinds.

### Steps with no bound

| method | ms of processor time | cause | what was done |
|---|---|---|---|
| `forEachTransitPin` | 4 to 8 | TRACE, and the start of each local collection, walked an outbox of a megabyte | TRACE is applied in pieces. A local collection skips the outbox, since all that it points to is exported |
| `Marker.remote` | 3 | A loan's remote edges, up to 160,000, were handed on at once | It counts as lent until they have been, by the clock |
| `MarkOutbox.send` | 3, cold | It packed a whole window of batches | It stops after 0.3 ms |
| `Wavefront.pick` | 4 | The loop picked 131,072 objects for a late loan | It picks 4,096, and the loan picks the rest |
| `noteScanned` | 4 to 7 | That batch was taken out of the mark's progress, in a loop that runs too seldom to be compiled | `BlackObjects` does it in pieces. This came after the long runs |
| many leaders, by reading | | Each had a record of the collector's at every call to apply, and a slice of compaction, whatever the turn had spent | They share one overdraft, in rounds |

With one overdraft for the loop, a turn has its budget, 0.5 ms, and two pieces. To let only the longest waiter go would be simpler, but 61 shards would then wait for 61 turns. To shrink each shard's sweeps as there are more would not bound the other records.
`TurnBudgetTest` and `CollectionInATurnTest` have 61 leaders. **Neither that case nor the 66 million slots was run on real processes afterwards.** Before, on shared cores, the latter's worst turn had 6.0 ms of processor time, in the second and third rows.

### Waits for the JIT

Most turns of over 5 ms used under 2 of processor time, in any method at all, and nearly all came in a node's first 30 s under load, or as a restarted one began to lead. 0.2.0's worst here, of 34 ms, was one. So we took the loop's stack whenever it left its core:

```
perf record -e context-switches -c 1 -g --switch-events -t LOOP; perf script --show-switch-events | python3 journal/slices/offcpu.py
```

Of 69 absences of over 2 ms in a minute, 45 were at the lock of the JIT's queue, as the loop asked for a method to be compiled. Another 21 were in `pthread_cond_broadcast`, probably to wake the JIT. They lasted up to 23 ms. The JIT's threads are on the second core, and wait for it while the loop waits for them.
That node's second core was crowded on purpose. The quiet runs were not traced in this way, so for them it is an inference.

- *Wrong guess: the shortest time slice would have the JIT's threads let go sooner.* There were 76 such absences, of up to 26 ms.
- To let the JIT use the loop's core would end the wait, but it would then take whole ticks from the loop. That was not tried.

### What is left

| the longest, in ms, in each of three runs | 0.2.0, 70 s each | `866f313e`, 200 s each |
|---|---|---|
| steady: collection; the JVM's pause | 3.2, 12.0, 1.4; 0.3, 0.2, 0.2 | 2.9, 3.1, 1.3; 0.5, 0.7, 0.4 |
| cold | 21.7, 13.5, 12.1; 14.0, 2.5, 2.3 | 8.8, 9.3, 8.1; 4.5, 3.3, 4.5 |
| restart, with 15 million copies | 18.7, 5.2, 4.9; 3.3, 2.8, 4.6 | 7.9, 7.9, 6.1; 2.0, 3.3, 4.4 |

- The waits for the JIT. After its first 90 s, the overload had three turns of over 5 ms, all in the run from which the host took most.
- A root update takes 3 to 4 ms until it is compiled, and a JVM's first trace up to 8.5.
- One batch of marks may still touch every chunk of a bitmap, which took 1 to 2 ms with 66 million slots.
- **Java garbage was not reduced at a steady load.** A node makes 3.5 MB a second, and no method has 5% of that. In the overload it makes 38, where 0.2.0 made 38 to 63.

### The overload from cold

**It passes by itself, and is no collapse.** Both builds do next to nothing in the first two seconds, half of what is offered after four to seven, and about 85% after 10 to 40. The rest is refused, at first for the planners' own loops.
A planner has one core, which its JIT must share with a loop that is busy refusing. Nothing was wrong in any audit.

A planner that was offered five times what it could do cold, on a shared core, did nothing at all for two seconds, and then recovered in the same way.

0.2.0 refused all but 0.1% of what it missed. **The newer build failed 0.4 to 0.9 million calls in each run in some other way,** which is 5 to 8% of its misses.
Three later runs of 45 s had 0, 0 and 371,000 such calls before these changes, and 8,000 to 37,000 after. Where their kinds were printed, most were replans that a planner was too far behind to begin. Why 0.2.0 has so few was not traced.

Those later runs had `BlackObjects` too. The longest turns were 10.7, 7.9 and 6.3 ms, with at most 5.2 of processor time, against 30.5, 6.8 and 19.5 with up to 10.5 before the changes. They did 227,000, 168,000 and 228,000 a second, against 198,000, 225,000 and 225,000.
