# A server of views

**Decision.** A view is a backup that a separate process takes, keeps for a time, and serves from its files by [paging](paged-backups.md). Raft, storage, the collector and the nodes don't change.
`changes` merges two views' leaves, and `restore` copies a value back by rules that the caller states. The rules are [V7 to V9](../docs/internals/cluster.md#reading-a-backup).

**The problem.** Tried as its user would, the product could not give a right report while planners ran, could not be followed by a warehouse unless every writer helped, and could undo a bad deploy only by a restore
that threw away every good write since.

## Where the old state lives

| option | against |
|---|---|
| Versions in the nodes' memory | Writers would pay for them. A heap has one copy-on-write snapshot, and checkpoints need it |
| The nodes' checkpoint files | They are reused, and given up under pressure. The interpreter is synchronous, and the disk is not |
| **Backups, in a process of their own** | Each view costs a checkpoint and a copy of the whole heap |

Only the last was built.

## Serving

- **The server is no program.** A program could have told others where it is, by its name or by a root. But one that hangs holds up the collector for its lease. So readers are given the address.
- **Each frame names its view,** and replies are bare. To name it once for each connection would save 12 bytes, but a late copy of an old question could then move a reader to another view.
- **A connection is for one question,** which the client repeats. So the server keeps nothing that a restart must bring back, and no answer needs a number.
- **A session is a link's, and not a program's.** After a restart the server would give out ids that older readers still have. A link that closes is fenced, or the shards' room for sessions would fill.
- **The frames are one `MessageType` with a second code.** I first gave them codes of their own, above all others. The simulator's network takes every first byte for a `MessageType`, and failed at once.
- **A view's name is its instant,** which is read while every leader stands still. The time at which its copy ends, which a manifest has, would make `asOf` skip a view, and the time at which it began could admit a later write.
- **Files are indexed on another thread, and only when a view gets a reader.** All the views that are being read share one cache.
- **`backup` now queues** behind another, and the limit on the hold that worked is remembered.

A view may lack a type, a component or an index that a program has, since that is just what a bad deploy adds. Declarations are reconciled in the client and not written. A search by a missing index scans the map,
which also fixed [legacy-index-in-a-backup](bugs/legacy-index-in-a-backup.md).

## Changes

Leaves change in place, so no subtree can be skipped, and the cost follows the map's size. Immutable values with the same id are not read, which is why comparing two views can be quicker than scanning one.
`export --since` has no classes to open a map with, so it compares digests of its own lines, and goes through the earlier backup twice.

## Restoring

The design had one callback, which was asked about each mutable object that the live value no longer led to. That can't bring back a mutable part that a bad deploy has changed in place, and it always copies shared immutable objects.
So the caller says by type what a value owns and what it shares. The live value is only peeked at, since a shared object may be a counter that everybody adds to.

The example that undoes a deploy first compared versions, to skip keys that had been replanned since. A restored key that is replanned once gets the bad version's number again, so a second run would have undone good work. It compares the plans' ids.

## Checks

At first the simulator took backups by itself, restored one of them, and read that through a server with no schedule. So V8 was never under faults. Now two programs ask the production server for views during the storm, while it is
paused, cut off and restarted. Each view must have what was committed when it was asked for, and each is compared with a cluster restored from it. In 300 seeds of `--only objects --faults founding,crash,delay,pause`
that was 168 views, and the planted `view-given-to-latecomers` was caught by seed 7. The disk's limit and the real files are still not simulated: `ViewHostTest` has the first, and the tests of real processes the second.

The [outside check](../results/outside.md#with-views), by somebody who had not written the server, judges each view as a transaction that read every account. It and a trial of the examples found no wrong answer, and three faults:
[a connection that was closed](bugs/view-hangs-up-on-hints.md), [a limit that stayed small](bugs/view-disk-stays-small.md), and "a backup can only be read" as the error for a map that a view lacks.

## Smaller extents

A map whose keys were put in random order has its values scattered, so each is a miss. A profile of the server had 57% of its time in reading and checking an extent, which was a whole word of about 7 KiB.
Extents are now at most 2 KiB, and a word's cells are cut into several. The index grows from about 0.4% of a view to about 2%.

One thread scanned 400,000 of the planning service's orders, in a view of 195 MB with a cache of 8 MB. The server and the reader had four cores of a shared machine, and the two builds took turns, three times each. The new one kept the latest 64 extents then, and 16 now, since 64 broke a bound on memory.

| thousands of entries a second | 8 KiB | 2 KiB |
|---|--:|--:|
| The first scan, in new JVMs | 110 to 117 | 125 to 131 |
| The third to the sixth | 191 to 217 | 235 to 269 |

To map the files would save the two system calls of a miss. It was not tried, since a file that is cut short would then be a signal, and not an exception.

## Beside a load, at first

The aims were set beside 100,000 replans a second on 7 million objects. `bench/ViewsBench.java` ran six times on a machine of 32 cores, with two clusters of four nodes at once. One ran `none` and `one` in turn, for 60 s, with the views on the nodes' disk.
The other ran `jobs` on a tmpfs, with 200,000 of the planning service's orders besides. The build also synced a view's files every 2 MiB, which the product does not.

**Five of the six runs were starved:** the machine's cores waited 420 to 1,150 s for their host, and the bench's p99 was 89 to 158 ms with no view at all. To load both halves at once was a mistake. The sixth waited 44 s.

| | aim | the sixth run | the other five | |
|---|---|--:|--:|---|
| A view of 600 to 830 MB is ready in, s | 20 | 18.1 to 21.6 | 16.6 to 48.2 | missed, narrowly at best |
| Writers' p99 with one view in 60 s, ms | | 7.0 | 31, and one run that missed 147,195 replans | **not known**, for want of a quiet run without a view |
| A scan of the bench's list, thousands a second | 250 | 358 | 263 and 322 | met |
| A report over the map, with a new client, likewise | 250 | 154 | 59 to 121 | missed |
| `changes`, thousands of keys a second | 100 | 380 | 143 to 269 | met. Two runs compared a view with itself, and are left out |
| `restore` by 32 threads, keys a second | 1,000 | 2,239 | 521 to 1,143 | met, but for two starved runs |
| Reports that add up | 20 of 20 | 2 of 2 | 9 of 9 | five of them were taken through a node's death |

In the sixth run each second's p99 was 6 to 9 ms while the view was being copied, and mostly 4 to 6 otherwise. No run lasted ten minutes. The bench's audit found nothing wrong in any.
In an embedded cluster with 20,000 orders and 1,500 replans a second, 20 reports of 20 added up, through two nodes' deaths.

The time to be ready is mostly the copy, which reads 128 KiB of a shard at a time, with a pause after each. That came to about 18 MB a second for each shard in the large view below. Several reads in flight should shorten it, at some cost to the writers.

**A sync at the end may stall nodes that share the disk.** In one run on a shared machine, p99 was over 600 ms in just the two seconds in which a view of 650 MB was finished. To sync as the files grow is the likely cure.
The runs above had it, and showed no such peak in the two that were not swamped, but the two ways have not been compared.

**The largest that was served** was two views of 3.65 GB, each with a map of 20 million entries, from three idle nodes. All shared four cores of a shared machine, and the files were on a tmpfs. Each view was ready in 66 s.
A scan gave 629,000 entries a second, and `changes` compared 1.4 million keys a second. The server's process reached 1.9 GB, with no limit on its Java heap. How much of that was garbage is not known.

## Beside a load, again

**The guess above was wrong: the wait is mostly the checkpoint.** The bench now notes when the first shard's copy begins. Of 16 to 21 s, that was after 11 to 14, the copy took 3 to 6 more, and indexing under one. The large view's
18 MB a second had included its checkpoint, which an idle node writes at 33. So several reads in flight were not built. They would also need a node to take reads out of order, which 0.1.0 does not.

| change | gain |
|---|---|
| The 2 ms between reads include the round trip; files are synced on another thread as they grow; four files are indexed at once | Not timed apart. With all three a view was ready in 15.9 to 20.6 s, against 18.1 to 21.6 in the one quiet run before, which was not in turn with these |
| At least two chunks of a cut's checkpoint in each turn ("Write a cut's checkpoint two chunks at a time") | None that showed: the first copy began after 6.4 to 15.2 s, against 5.8 to 13.0, on a shared machine. **Taken out** |

A busy follower writes its checkpoint at about 15 MB a second, under half of the 33 that is meant to be its least. I took the number of its turns for the cause, and the second row says otherwise. That is the next thing to find.

Three runs of `none` and three of `one` took turns on a quiet machine of 32 cores, for 55 s each at 100,000 replans a second. The views were on a tmpfs, and the build still had the second row's change.

| | no view | one view |
|---|--:|--:|
| p99, ms | 4.87, 4.35, 4.62 | 7.36, 4.99, 4.71 |
| p99.9, ms | 6.9, 6.0, 6.6 | 76, 8.3, 10.7 |
| Ready in, s | | 20.6, 15.9, 17.8 |

The median p99 is 8% higher, with views five times as close as the aim has them. The worst is 59% higher. That run had a second with a p99 of 96 ms, 18 s after its view was ready, and the bench saw its disk stall for 0.2% of the
time. Whether the view's checkpoints caused that is not known. No run lasted ten minutes.

`jobs` ran twice on 16 cores of a crowded machine, for about three minutes each, with a node killed during the second view. **All 19 reports added up.** Views were ready in 11.5 to 21.6 s, `changes` did 306,000 and 300,000 keys a
second, and `restore` 1,041 and 2,214. The writers' p99 was over 100 ms, on three nodes with views back to back, and the second run missed 11,547 replans.
A third run had half the cores, and kept up only 79,000 replans a second. Its two reports added up too, but its views took 30 and 45 s, and `restore` did 827 keys a second.

**A map's scan still misses 250,000:** it did 188,000 to 253,000, and about 120,000 for a JVM's first one or two. With nothing else running it settles at 240,000 to 253,000. The server's one thread then takes 3.2 µs for an entry,
and is 80% busy. Half of that is the miss, and 31% the two system calls, since each value lies in another extent. With the objects in memory the scan does 420,000 to 617,000. Neither cure was built:

- To map the files would save the calls, but Java throws a fault in a mapping at some later point, where it would stop the server.
- To keep many extents would help only maps that fit the cache, as the bench's does.

**Size.** A view of 7.09 GB, with 7 million values of 1 KB on three nodes, was ready in 92.5 s. Four hard-linked copies of it were opened in 1.5 to 2.2 s each, and then took 756 MiB of a Java heap of 1 GiB, which is 2.8% of their size.
A scan did 219,000 entries a second, and `changes` 745,000 keys, with none that differed. A view that is larger than the kernel's cache has not been tried. Several servers for one view were not built.
