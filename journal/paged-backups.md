# Reading a backup without loading it

**Decision.** One pass checks each file and notes where its objects lie. A real, read-only shard then loads one object at a time, when `Heap.contains` misses it. What was under way at the cut is
settled once, by direct calls. The rules are [V1 to V6](../docs/internals/cluster.md#reading-a-backup).

**The problem.** [The first way](online-backup.md#reading-one) loaded every shard whole, so a backup of 1.2 GiB took 1.5 GB of memory, and one of a large cluster could not be opened. Its shards
also settled by their usual exchanges, which waited up to a minute for an undecided transaction. And a server of views, which is to come, must keep several backups open at once.

## What to page

| option | for | against |
|---|---|---|
| Read objects from the files with no shard | No heap at all | Paths, tables, forwarders, lost references and locks would all be written twice |
| Load a word of 64 slots on a miss, and evict the oldest. A prototype did this | A scan misses once in 64 objects | A word can be 128 MiB, and one frame of requests can touch thousands of words before anything may be evicted. So the memory has no useful bound. Evicting some words leaves pages part full, so the compactor must run |
| An index entry for each object | The least reading | 8 bytes and a checksum are a sixth of a usual object |
| **Index extents, load only the object, and keep the latest 16 extents** | A request takes about as much memory as its reply. A scan still reads the file once | A random read checks up to 8 KiB, or 33 for a run of the largest cells, to use one object |

I built only the last. The prototype did 260,000 entries a second in a scan and 18,000 random gets, with a quarter of the heap resident, but on other data, so that is no comparison.

When the objects in memory pass a thirty-second of the backup, the fullest shard drops all of its own. That frees whole pages, needs no list and no compaction, and the top of a tree is back after a few reads.
The kernel's cache of the files is the real cache. The heap's own hot path pays nothing, since it asks the pager only after a miss.

## Settling

- The prototype left out the fence that ends leases on messages. With it, leases end 256 to an entry, so later entries would have changed a channel that could then be evicted. They are all ended before anything is pinned.
- It also skipped the whole of a leader's slice, which includes the queue of programs' root updates. That queue is still served.
- A move that had not been saved used to be finished. It is now forgotten, as a restore calls it off.
- A shard of an older protocol is switched before it is fenced, in the order of a founding.

## Damage

The index is built in the same pass that checks the file's checksum, and the shard is given its head only once that has matched. Each extent has a checksum of its own from that pass, so a file that rots or is replaced later is noticed too.

That can happen in the middle of any request, or of a watch. To fail only that request would need a new outcome on the wire, and every caller of `contains` to be ready for it. Instead the first failure stops the whole
backup (`FailStopLoop`), as it would have been refused at the start, and its client fails every call with the file's name.

## Checks

The simulator opens the backup that it has just restored, with no cache, and compares every object and a program's reads. It does the same with a checkpoint of each founded cluster, which has eras and lost references.
The planted bugs `open-backup-without-deliveries` and `open-backup-evicts-changes` were each caught by seed 2, with `--only objects --faults founding,crash,delay,pause`.

Ten real backups, by the releases of protocols 9 and 10, eight under transfers and migrations and two of restored clusters, exported the same objects as the release's own reader did, ids and forwarders aside.
Five of the ten differed with the first bug planted. Two of those five are kept in `golden/backup`.

## Figures

A hashed map of records with four longs and a short string, loaded by `d0293a16` on three nodes, and read by one thread. The JVM had `-Xmx96m` and four cores of a crowded machine. The files were in the kernel's cache, and the map had never been churned.
Every answer was checked.

Each figure is the range of three runs, in which the two readers took turns. They were not on a machine of their own.

| | 100,000 entries, 10.6 MiB: loaded | paged | 12 million, 1.2 GiB: loaded | paged |
|---|--:|--:|--:|--:|
| Opening, in a new JVM, s | 1.1 to 1.3 | 1.2 | 7.4 to 8.1 | 1.8 to 2.3 |
| The whole process at its largest, MiB | 191 to 202 | 177 to 192 | 1,505 to 1,531 | 266 to 275 |
| A scan, thousands of entries a second | 255 to 667 | 261 to 420 | 719 to 817 | 491 to 536 |
| Uniform gets in batches of 2,000, thousands a second | 141 to 155 | 60 to 66 | 37 to 40 | 21 to 23 |
| The same with a few hot keys | 137 to 193 | 59 to 70 | 38 to 48 | 23 to 25 |
| One get at a time, median, µs | 22 to 30 | 35 to 39 | 54 to 59 | 55 to 83 |
| A scan in one transaction | refused, for its size | works | not tried | not tried |

The large backup adds about 90 MiB to what the JVM takes for the small one, which is 7% of its size. That includes the client's own cache of the map's inner nodes.
`BackupMemoryTest` holds the backup's own share under a tenth, for objects of 32 bytes to 240 KB.

**The price is speed:** random gets are about half as fast, and scans a third slower. Nothing has been profiled. A larger least cache would give small backups their speed back, and break the tenth for them.
With `-Xmx48m` the large backup's batches fell to 9,000 a second, with 33 MiB of that heap live. A cold disk has not been tried: each miss would then wait for it, one at a time.

## Since

[The server of views](view-server.md) indexes files away from its loop, shares one cache among its views, and made extents smaller. Settling still needs all of the shards in one process.
