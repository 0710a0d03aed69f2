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

The simulator takes backups during its faults with the server's own code. It reads the one that it has restored through the production server and client, over a network that loses, repeats and delays frames, while it breaks
the connection and restarts the server. The schedule, the disk's limit and the real files are not under those faults: `ViewHostTest` has the first two in virtual time, and `ViewServerTest` and `ViewJobsTest` use real processes.

## Smaller extents

A map whose keys were put in random order has its values scattered, so each is a miss. A profile of the server had 57% of its time in reading and checking an extent, which was a whole word of about 7 KiB.
Extents are now at most 2 KiB, and a word's cells are cut into several. The index grows from about 0.4% of a view to about 2%.

One thread scanned 400,000 of the planning service's orders, in a view of 195 MB with a cache of 8 MB. The server and the reader had four cores of a shared machine, and the two builds took turns, three times each. The new one kept the latest 64 extents then, and 16 now, since 64 broke a bound on memory.

| thousands of entries a second | 8 KiB | 2 KiB |
|---|--:|--:|
| The first scan, in new JVMs | 110 to 117 | 125 to 131 |
| The third to the sixth | 191 to 217 | 235 to 269 |

To map the files would save the two system calls of a miss. It was not tried, since a file that is cut short would then be a signal, and not an exception.

## Beside a load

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
