# sorted-cuts-not-sent: a mark ends without the remote references that a wide object lost

**Status.** Fixed. No release had it.

**Found by** an independent reading of the code, and then a test with the default settings.

**How it showed.** An object with 50,000 references to another shard was emptied during a mark, before its scan. The leader called itself passive
when it had sent 8,192 of them. So the other shard would have freed any of the rest that a program had read after its report, and still held or had stored in a new object.

**Cause.** G5 waits for the part of the remote SATB queue that dates from before the leader's latest activity, and G11 for that part of the unsorted cuts.
But sorting moves a remote reference from the one queue to the *end* of the other, which is past the part that is due. If the leader scanned nothing
afterwards, nothing waited for it, and below a sixteenth of the queue's bound nothing sent it either.

**Why no test saw it.** The simulator's objects are too narrow to reach G11. The two scripted tests cut only local edges, whose sorting makes work for the tracer, and that is activity.

**Fix.** When cuts that were due are sorted, the remote SATB queue is due up to its new end (`Marker.cutsSorted`). Counting each sort as activity would also be safe,
but it would make later cuts due too, and steady writes to a wide object could then keep a mark from ending.

**Tests.** `UnsortedCutsTest`, and `SnapshotAtTheBeginningTest`, which cuts wide objects at random in every phase while leaders change. Both fail without the fix, and the first has it as a planted bug.
