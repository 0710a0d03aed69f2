# rivals-move: `migrate` can report success for a move that was called off, if a rival then moves the object

**Status.** Open, for an object's first move, and by reading for a later one whose forwarder is collected before the caller has looked.

**Found by** a tester. Another showed that the first fix was worse.

**How it showed.** Two nodes of shard 1 were dead. One program asked for a move there, and another for a move of the same object to shard 3. Both calls succeeded. No data is lost, and the
object ends where the two moves would have left it.

**Cause.** The client watches the source, and took any end but "it is still here" for success. It can miss the moment between its own move and the next.

**Fix.** In part. If the object has moved before, the forwarder that it leaves is never changed. So one that leads elsewhere shows that the move was called off, and the call is refused.

At the object's birthplace it shows nothing, since each later move points that forwarder past the last. The first fix asked for the move again in that doubt. But then a
move that had happened, and that a rival had followed, was made twice, or refused, if its caller had paused. That is against promise 9, so it was undone. To be exact, the source
would have to keep the fate of each move until its program had asked, in its log and its checkpoints. That was not built.

**Tests.** `StrandedObjectsTest.norDoesARivalsMoveElsewherePassForIt` fails without the fix, and `aMoveThatARivalFollows...` with the one that was undone. `evenIfItIsTheObjectsFirst` is expected to fail.

**Cost.** None.
