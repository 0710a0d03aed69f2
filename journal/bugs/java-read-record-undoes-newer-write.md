# java-read-record-undoes-newer-write: a record that an older Java program has read overwrites a component that it lacks

**Status.** Open. Release 0.2.0 has it too.

**Found by** an independent check.

**How it shows.** A newer program stores a `hazard`. An older one reads the order. The newer changes the hazard. The older stores the very order again, or a new one with the very cargo that it read,
and the first hazard is back, with no error. With no race, a record that was read elsewhere replaces the newer data of the one whose place it takes. The manual promises a refusal.

**Cause.** `Components.mergeWithMore` and `RecordLayout.coversAddedFields` refuse a record that was read only if it lacks a component that the replaced value has. Where both have it, the carried value wins.
[moved-record-inherits](moved-record-inherits.md) chose that, so that two records can change places.

**Tried.** To refuse wherever the replaced value has other newer data, as Python does. It was built, and refused moves that work in 0.2.0: `twoRecordsThatChangePlacesEachKeepTheirOwnAddedFieldsThoughOneIsZero`
and `everyWayToReplaceAValueTellsARecordThatWasReadFromAnEqualOne` failed in `InheritanceTest`, and two tests of moves in `OlderWritersTest`. By its values alone, half of a swap is just like a stale put.

**Thought through, and not built.**

- To allow the write if the program has also read what it replaces. `Origins` holds records weakly, so a swap would fail or not by when the JVM collects. And `update` reads the latest value, even if its function returns a stale one.
- To remember where each record was read, and refuse there if the newer data has changed. That is the likeliest fix for the race, and leaves swaps alone. A `put` makes a new object, so the place must be a map and key,
  a list and index, or an object and field, and every read of a collection must pass it down to nested records. It would not refuse a record from elsewhere. There was no time to build and test it.

**Until then,** read and put back in one transaction, or store a record that is newly constructed at every depth, which inherits.

**Test.** `InheritanceTest.aRecordThatIsPutBackDoesNotUndoWhatANewerProgramHasWrittenSince`, which is expected to fail.
