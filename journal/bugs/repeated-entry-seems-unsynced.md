# repeated-entry-seems-unsynced: an entry that was repeated before its sync counted as durable only with its second copy

**Status.** Fixed.

**Found by** the simulator, in seed 161 at `720d1805`: "a write is confirmed from one domain".

**How it showed.** A follower acknowledged entry 46, and its log said that it had synced only 45. The check of R13 goes by the logs, so it saw the entry in one rack.

**Cause.** The entry was on the disk, so nothing could have been lost. Between its append and its sync, the log had been repeated at the head, to free a segment. That gave the entry a later position, by which `durableIndex` then judged it.
The acknowledgement rightly went by the first. The first guess, that the check had looked too early, was wrong.

**Fix.** The log remembers where such entries were first written. The check is unchanged.

**Test.** `RaftLogTest.anEntryThatIsRepeatedOnItsWayToTheDiskIsDurableWhenItsFirstCopyIs`.

**Cost.** One test of an empty map each time that the index is asked for.
