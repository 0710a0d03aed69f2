# stale-record-passes-for-a-move: a record that an older program stored somewhere else could still undo a newer write

**Status.** Fixed in 0.3.0. Release 0.2.0 has it.

**Found by** an independent check, as what the fix of [java-read-record-undoes-newer-write](java-read-record-undoes-newer-write.md) left.

**How it showed.** An older program read an order by a root's or a field's handle. A newer one replaced the order, changing both the cargo's weight and its hazard, which the older can't see. The older stored a new order with the very cargo that it had read, and the first hazard was back, with no error.
A record that was read under another key replaced the newer data in the same way. In Python, an instance that was put back after a whole dict kept that dict's components.

**Cause.** The client knew where a record was read only if that was in a collection. Any other record that looked different from what it replaced was taken for half of a swap, which must replace the value whole.

**Tried.** To refuse them all broke swaps, and to keep what is stored gave records each other's data. The first bug's file has both. That a decoded handle should remember its holder was not built, since it leaves other keys and messages.

**Fix.** Places have gone. A record that was read is refused over other newer data, unless its transaction only has values change places. So half of a swap is taken on trust no longer: the other half must come.
[The decision](../records-that-were-read.md) has the options, and shows that what is now refused can't be told from this loss. The manual has 0.2.0's promise again.

**Tests.** `PutBackTest`, above all `andOverASuccessorThatLooksDifferent`, `soDoesOneThatWasReadByAHandleOrUnderAnotherKey` and `aMessageMayBeOlderThanWhatItReplaces`; `TwoVersionsFuzzTest`; and Python's `test_an_undo_does_not_take_what_the_other_had`.
Three tests of 0.2.0 moved a record over other newer data, against its manual. They now expect the refusal, and make the move once that data has gone or is the same: `everyWayToReplaceAValueTellsARecordThatWasReadFromAnEqualOne`,
`aValueThatMovesToAnotherKeyOrAListKeepsItsOwnAddedFields` and `aNestedRecordKeepsItsAddedFieldsInAnotherFieldOrHolder`. The tests of places went with them.

**Cost.** A move, or a newer program's message, over other newer data is refused, and so is a swap outside a transaction. Release 0.2.0 stored those. The changelog says what to do.
