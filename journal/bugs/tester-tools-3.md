# tester-tools-3: after a recovery with a loss, one reference named two objects

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A migration was among the lost entries. The program that had made it went on using the copy, and others the original,
until a cycle freed the copy with all that had been written to it.

**Cause.** A program's hints of where objects had gone outlived the forwarders that they stood for.

**Fix.** Such a recovery now [evicts every program](tester-forced-1.md). One that has been paused, or has not had its map confirmed by
the directory for 2 s, also drops all its hints, and again every 2 s, in case the copy's node has not heard of the order either.

**Tests.** Two cases of `AfterALossTest`, which fail without the fix.

**Cost.** One more round trip for each migrated object every 2 s while the directory is out of reach. If the
object's birthplace is out of reach then too, calls on it are refused ([shards-4](shards-4.md)).
