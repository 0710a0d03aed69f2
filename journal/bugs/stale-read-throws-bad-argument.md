# stale-read-throws-bad-argument: a transaction threw an error that no serial order gives

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A reader's transaction read an array's length, and then its last element, while a writer resized both. 77 of 579 threw `BadArgumentException` after their bodies had returned.

**Cause.** A shard refuses a guard on a field that has gone as a bad argument. The client then validated its readings, which sent the same guard, and took the second refusal as final.

**Fix.** The client tells from the refusal which operand it was about, by words that it now shares with the shard (`Misfits`). If that is a guard, it is a conflict. The proposal was to change the shard instead. But guards alone travel as a plain read, which a shard cannot tell from a batch's, so that needed a new operation, and would have left older nodes wrong. To count any refused validation as a conflict was rejected too: an object that shrinks and grows again passes its validation.

A write had the same gap. Its field could be missing only between the attempt's reads and their validation. The object is now read, and the error counts only if it still lacks the field at the validation.

`followAsync` gave null for a field that was never there, with a guard that would now have conflicted for ever. When it finds null, it reads the field by itself, or else the whole object.

**Tests.** `ReshapedObjectsTest`, and `TransactionFailuresTest.x8AFieldThatWasMissingOnlyForAWhileIsAConflict`.

**Cost.** A `followAsync` that finds null takes a second request. No format has changed.
