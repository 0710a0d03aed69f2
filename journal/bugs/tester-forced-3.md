# tester-forced-3: an object whose migration was partly lost "kept moving" for ever

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** The copy was among the lost entries, and the forwarder was not. Every call on the object was refused at its deadline, as
if it were worth repeating.

**Cause.** A program took a missing copy for a stale hint, and asked the object's home again, which sent it back there. Review found the
same in two more steps: if the destination lost the end of a move, or the source lost all of it, the copy stayed pinned. It could then
neither move again nor be collected, until another object went the same way.

**Fix.** If the way from home still leads to a place that was found empty before, the object is lost, and is reported as freed. And wherever
either of two shards has been forced on, each leader of the one tells the other which of its moves are over (`ForgottenMoves`).

**Tests.** `AfterALossTest.anObjectWhoseCopyWasLostIsReportedFreed` and `ForgottenMovesTest`, which fail without the fix.

**Cost.** In each term, one small entry for each pair of shards of which one has been forced on.
