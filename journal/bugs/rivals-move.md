# rivals-move: `migrate` reported success for a move that was called off, if a rival then moved the object

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Two nodes of shard 1 were dead. One program asked for a move there, and another for a move of the same object to shard 3. Both calls succeeded.

**Cause.** The client watches the source, and took any end but "it is still here" for success. It can miss the moment between its own move and the next.

**Fix.** A move succeeds only when the object has been seen to lead to its destination. If it has gone elsewhere, the client can't tell whether it passed through, so it
asks for the move again, within the same deadline. The call has the outcome of that try.

**Tests.** `StrandedObjectsTest.norDoesARivalsMoveElsewherePassForIt` fails without the fix.

**Cost.** An object that a rival takes away between two looks is moved once more. If that is refused, the object may have been on the destination for a moment.
