# rivals-move: `migrate` can report success for a move that was called off, if a rival then moves the object

**Status.** Fixed.

**Found by** a tester. Another showed that the first fix was worse.

**How it showed.** Two nodes of shard 1 were dead. One program asked for a move there, and another for a move of the same object to shard 3. Both calls succeeded. No data is lost, and the
object ends where the two moves would have left it.

**Cause.** The client watches the source, and took any end but "it is still here" for success. It can miss the moment between its own move and the next.

**Earlier fixes.** The second was only in part. If the object has moved before, the forwarder that it leaves is never changed. So one that led elsewhere showed that the move was called off.

At the object's birthplace it shows nothing, since each later move points that forwarder past the last. The first fix asked for the move again in that doubt. But then a
move that had happened, and that a rival had followed, was made twice, or refused, if its caller had paused. That is against promise 9, so it was undone.

**Fix.** The source records the outcome. `MIGRATE` gives the move's number, and the program asks `GET_MOVE` in place of guessing from where the object is. Nearly all moves are made, so the
source keeps only the failures, the latest 4,096, and a number that is not among them was made. That needs no word from the program that it has asked, and nothing is left behind by one that dies.
A program that asks after 4,096 later failures is told that the outcome is not known, never a wrong one. The record also says why a move failed, which the client used to guess from how long it had taken.

**Tests.** `StrandedObjectsTest.norDoesARivalsMoveElsewherePassForIt`, `evenIfItIsTheObjectsFirst` and `aMoveThatARivalFollows...`, and `FailedMovesTest`. The simulator checks that every migration which succeeds had its object at
the destination (`MoveCheck`), and catches the planted bug `call-off-not-recorded`.

**Cost.** Nine bytes of a checkpoint for each failed move that is kept.
