# tester-raft-4: a log that has lost its tail counts as a witness

**Status.** Open. What `recover` says is true now, but the loss itself is not seen.

**Found by** a tester, on real processes.

**How it showed.** Two nodes confirmed a write. One was then gone for good, and the other's newest segment was cut short, as by a repair of the file system.
`recover --gone` said that nothing confirmed could be lost unless a disk was an old copy, and the write was lost.

**Cause.** A batch is acknowledged after one write and one sync, to one file. Take that batch away, and the disk is byte for byte what a power cut just before
the write would have left. So it is an old copy of itself. No rule at start-up can tell the two apart, and one that distrusts both would stop every group after every power cut.

**Fix.** Every assurance of `recover` and `status` now names this case beside the old copy. These ways to see it were weighed, and none was built:

- The file's length, in the record that names the newest segment ([tester-ops-3](tester-ops-3.md)). A segment that had no spare file grows with each batch, and a tail of zeros keeps its length.
- The log's end, recorded now and then. That misses the latest writes, which are those that a repair takes, so the proviso would stay.
- The log's end, recorded in another file before each acknowledgement. That would see it, unless the repair took both. It must follow the batch's sync, or a power cut
  between the two would look like a loss. So every write would wait for two syncs in a row. It is the one way left to try.

**Tests.** `RefilledDiskTest.norDoesOneWhoseNewestFileIsCutShort` is expected to fail. `noAssuranceLeavesOutThatALogMayBeCutShort` fails without the proviso. The tester's script still exits with 1.

**Cost.** None.
