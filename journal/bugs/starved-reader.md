# starved-reader: a leader never got to read its log for its followers

**Status.** Fixed.

**Found by** the simulator: seed 2001484, at 559ddfd2.

**How it showed.** After a recovery, a shard's followers were behind its leader, which sent them nothing more for as long as the run lasted.

**Cause.** `LogReader` serves the group that is nearest to the end of the log first, until that needs no disk. On a slow disk, busy groups always did.

**Fix.** Once a request has waited 200 ms, one read in eight is for the one that has waited longest.

**Tests.** `LogReaderTest`. The seed passes at that commit with the fix.

**Cost.** The nearest group gets seven eighths of the reads while another waits. Not measured.
