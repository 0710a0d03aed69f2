# old-program-merge: an older program's write could still erase added fields, or store what it had not been given

**Status.** Fixed.

**Found by** an independent reading of [the merge](../older-writers.md), each case of which was then tried through the typed calls.

**How it showed.** There were three ways, all silent.

1. A list had two equal elements with added components. An older program changed one, which lost them. With one such element the write was refused, as the manual says.
2. A string that had been added to a nested record, and was null, came back empty after any write of an older program's.
3. A body set a nested record of an object that it had not read, and then reused an array that was in it. The commit stored the array's later contents.

**Cause.** The first: an element that goes was checked only if no lookalike stayed. The second: a null component was taken for a missing one, but a missing string reads as empty.
The third: a write that waits for its old value is stored again at the body's end, and it had kept the caller's own arrays.

**Fix.** Every element that goes is checked. A null component is kept, though it is still no reason for a refusal. A waiting write keeps a copy of its value.

**Tests.** In `OlderWritersTest`: `oneOfTwoEqualElementsCanBeRemovedButNotChangedBlind`, `anAddedStringThatIsNullStaysNullAndRefusesNothing` and `aFieldIsSetToWhatItsValueWasAtTheCall`.

**Cost.** One more copy of a nested value that is set before its object has been read. It was not measured.
