# freed-memory-stays-resident: deleted objects of just over 8 KiB kept half their memory

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** With `process-memory` at 4 GiB, two shards in turn were filled with objects of 8,200 bytes and emptied. The empty nodes had up to 2,340 MiB resident, and when they were filled with smaller objects, 4,398. Objects of 8,000 bytes ended at 2,448.

**Cause.** An object over 8 KiB was a block of `malloc`'s. A node [turns glibc's trimming off](timing-2.md), and discarded only the pages that lay wholly inside each freed block. So a page stayed for every block, even when its neighbours had gone too. Only `malloc` on the same thread could use it again, and nothing counted it. Two more paths kept whole blocks: those under 8 KiB, such as recorded replies, and any that was freed while 64 MiB waited for the helper.

**Fix.** A node cuts all of a shard's blocks from slabs of its own (`Blocks`, `SlabArena`, `Slab`), with sizes a sixty-fourth apart. A freed cell can be used again at once. When over 1 MiB of an arena's lie idle, the helper takes a run of them, with the free neighbours that share their pages, discards it with no lock held, and puts it back. An empty slab can serve any size and thread. Nothing queues for each block, so the path for a helper that is behind has gone. No format changed, nor what an object counts for.

These were rejected by argument, and not built:

| option | why not |
|---|---|
| `malloc_trim` after a sweep | It holds the lock that the loop's `malloc` needs, for as long as the pause that trimming was turned off for |
| page-aligned blocks | An object of 8,200 bytes would take 12 KiB. glibc's header would still keep a page for each |
| small pages for objects up to 64 KiB | A cell's size is what its object counts for, which is replicated. A page in sixteen would still stay |

**What remains.** Objects over 8 KiB are not moved, so a page that a freed one shares with a *live* one stays, uncounted, as before. That is at most two pages for each live object, and one on average. If every second object of 8,200 bytes is deleted, the rest take half as much again as they count for, until the holes are filled or they go too. A node in a program's own JVM has no helper, and leaves all this to the C library.

**Tests.** `BlocksTest.pagesThatFreedBlocksSharedGoBack` asks the kernel which pages are resident. With blocks from `malloc`, 16 MB of 32 stayed at 8,264 bytes. `aHelperThatIsBehindKeepsNoBlockFromBeingUsedAgain` fails then too, and `blocksKeepTheirBytesWhileOthersAreFreedAndDiscarded` races three threads with the helper. `FreedMemoryTest` used to count the bytes that the helper was offered, and now counts those that the kernel gets back while the helper works.

**Cost.** A large object takes up to a sixty-fourth more. Each of 16 arenas may keep 1 MiB, where up to 64 MiB could wait before. Each size in use reserves 4 MiB of addresses. Where transparent huge pages are always on, large objects no longer get them.

Small blocks are slower, and large ones quicker. These are rough figures, from two runs of each build on shared cores, of adding a record to a `NativeQueue` of 32 and dropping one. No whole call was timed.

| record | before | after |
|---|--:|--:|
| 24 bytes, like a write's recorded reply | 50 to 76 ns | 77 to 162 ns |
| 20,000 bytes | 8 to 23 µs | 0.6 to 1.4 µs |

**On real processes** the same case then had at most 448 MiB resident when empty, and 2,453 when full, in one run.
