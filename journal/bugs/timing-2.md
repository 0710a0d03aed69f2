# timing-2: freeing garbage stopped a node's loop for tens of milliseconds

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** When 1.5 GB of objects lost their root, one read waited behind 50 to 60 ms of the loop's processor time. `status` showed a slice of 0.4 ms.

**Cause.** When the last block of a free stretch goes, glibc's `free` gives the whole stretch back to the kernel in that call.

**Fix.** A node turns that off (`MemoryReturner`). Every block that a shard frees goes through `FreedBlocks` to a thread that gives back its pages by `madvise`, which needs none of the allocator's locks, and then frees it. A member that closes hands over all its pages as one task. A sweep of large objects is paced by their bytes, at 500 MB a second: unpaced, it left that thread behind, and most of the memory stayed with the process.

Blocks that share a page [stayed resident](freed-memory-stays-resident.md), so `Blocks` has since replaced `FreedBlocks`.

A node inside a program's JVM is not changed, since these settings are the whole process's.

**Tests.** `FreedMemoryTest` and `SweepPaceTest.largeObjectsGoAtHalfAGigabyteASecond`. The tester's script wants eight cores, and had four. There the most processor time of a loop during one read fell from 32 ms to 5.0 and 8.0, in two runs, and both **still failed**. With a core for the probe and one for the leader's loop it was 2.2 to 4.7 ms, and three runs of three passed. In a build that timed each turn, none in the sweep had used over 3.1 ms on the leader. Each member gave back 1.3 GB. But in each of those runs some read waited 21 to 32 ms by the clock, which is not explained: all the other threads shared two cores.

**Cost.** Large objects are swept more slowly. A page that was freed must be faulted in again; that was not measured. Up to 64 MiB may wait to be freed. What the JVM itself frees is no longer trimmed, and a node's address space is larger.
