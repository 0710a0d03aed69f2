# tester-raft-4: a log that had lost its tail counted as a witness

**Status.** Fixed. Most batches are no longer copied: see [writing the log once](../writing-once.md).

**Found by** a tester, on real processes.

**How it showed.** Two nodes confirmed a write. One was then gone for good, and the other's newest segment was cut short, as by a repair of the file system.
`recover --gone` said that nothing confirmed could be lost unless a disk was an old copy, and the write was lost.

**Cause.** A batch was acknowledged after one write and one sync, to one file. Take that batch away, and the disk was byte for byte what a power cut just before
the write would have left.

**Fix.** S12. A batch is durable only once another file names its end (`EndRecord`). That record holds a copy of the batch, so the two are synced at the same time, and start-up
puts back a last batch that the log lacks. A batch over 2 MB, or one for which there is no room, is recorded after its sync instead, with no copy. A log that still ends before its record counts as a
lost disk, and so does one whose record is gone. The record is read back and mended like any file, and `restore` refuses such a directory. So `recover` and `status` no longer have a proviso for a log's end.

What still passes is a disk whose log and record have both gone back. That is byte for byte what an earlier power cut could have left: an old copy of the disk.
A last batch that is garbled together with its copy is [tester-raft-5](tester-raft-5.md).

Cheaper ways were weighed:

- The file's length, or a pattern in unwritten space, shows a cut or zeros. Neither tells a damaged last batch from a torn one, and nothing inside a file shows that it is an old version of itself.
- The end, recorded now and then, misses the latest writes, which are those that a repair takes.
- The end alone, recorded beside the batch's own write, makes a power cut between the two look like a loss. Most power cuts under load would then need an operator.
- The end alone, always after the sync, was built first. Every write then waits for two syncs in a row, and `OverloadTest.aDiskThatBecomesSlowIsNoOverload` took 1,284 ms against its limit of 500.

**Tests.** `LostEndTest`, `RefilledDiskTest`, the simulator's `lost-end`, and the planted bug `end-not-compared`. `StorageCrashTest` checks that no crash looks like a loss.
The simulated disk let a failed write spoil blocks that had been written and synced again since, if it was the longer of the two. It no longer does.
The tester's script exited with 1 on the old code, and with 0 on the new.

**Cost.** Speed: the log's bytes are written twice, and a write waits for the slower of two syncs. With the other fixes up to `35bb17c1`, at 100,000 replans a second, a replan
writes 40% more to the disk, and p99 is 8.1 to 10.9 ms against 6.3 to 7.4 ([the runs](../../results/fixed-rate.csv)). The other benchmarks are from before this. A thread, and up to 4 MB of disk.
Availability: such a node, or one that is started after a file of the record was deleted, is a lost disk where it passed for an old one. So with a power cut it takes an operator's word.
A copy of a running node's directory may look like that too. Format: the files `record-end-0` and `-1`, and a byte more in the record `head`. A directory without them is read as before.
