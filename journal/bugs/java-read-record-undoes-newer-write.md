# java-read-record-undoes-newer-write: a record that an older Java program has read overwrites a component that it lacks

**Status.** Fixed in 0.3.0. Release 0.2.0 has it. The fix below left [what passes for a move](stale-record-passes-for-a-move.md), and [one rule](../records-that-were-read.md) has since replaced it, with all its classes.

**Found by** an independent check.

**How it showed.** A newer program stored a `hazard`. An older one read the order. The newer changed the hazard. The older stored the very order again, or a new one with the very cargo that it had read,
and the first hazard was back, with no error.

**Cause.** A record that was read was refused only if it lacked a component that the replaced value had. Where both had it, the carried value won. [moved-record-inherits](moved-record-inherits.md) chose that,
so that two records can change places. A flat record's `put` did not even read the old value.

**Fix.** By its values alone, half of a swap is just like a stale put, so the client goes by places. `Placing` has the rules.

- A record that is stored with more than its class has remembers its object, its entry (map and key, or list and index), and its path inside the value. A collection's handles remember their entry too.
- Put back there, it is refused if the newer data is no longer what it was read with, even if that has been cleared. **Places only ever add refusals.** What is stored is what 0.2.0 stores, so a wrong guess gives no record another's data.
- That alone would refuse an undo, `put(k, b)` and then `put(k, a)`. So the client notes where it has put something else, once that has committed. Only the readings of a place keep its notes, so nothing depends on when the JVM collects.
- A handle from a root or a field has no entry, and its object may have been replaced. There other newer data refuses the write if the two look alike, or if `createInPlaceOf` is given the very record.

Python had two of the same faults. An instance that was read by a handle filled a component that had been cleared, and an undo took the other value's components. Both are now refused, as Python refuses any move over other data.

**What it does not do.** A record from another key, index, object or message replaces a value whole, with its own newer data. That is a swap's half, and the check's third case, a cargo that is copied from another order.
The manual now says so. The same goes for one that was read by a root's or a field's handle, whose object has since been replaced by one that also looks different to the older program, unless `createInPlaceOf` is given the very record.
To tell that from a move, every handle that is decoded would have to remember its holder, which every read would pay for. A record that was read with nothing more has no place, and is refused as before.

**Tried, or thought through.**

- To refuse wherever the replaced value has other newer data. It was built, and refused moves that work in 0.2.0: two tests each in `InheritanceTest` and `OlderWritersTest`.
- To allow the write if the program has also read what it replaces. Records are held weakly, so a swap would fail or not by when the JVM collects. And `update` reads the latest value, even if its function returns a stale one.
- To note a move when it is made, and not at the commit. A second attempt at an undo would then find its record at home, and keep the other's data.
- To keep what is stored whenever the two look alike, with no places. Two prices of five, in different currencies, could not be swapped.

**To keep what is stored, in place of refusing, was built and taken out.** It is what a user would like, and it is right only if the client sees every way in which something else gets to a place. An independent check found, in two batches,
eight that it did not: an earlier handle put back, a handle read late, a peek, a set through a bare handle, null, and three with a list's lookalikes. Each gave a record another's data, with no rival writer, where 0.2.0 is right.
I closed the first batch one by one, and the second showed that to be the wrong way. With a refusal, a missed way costs an error.

**What is still refused that 0.2.0 stored.** An undo that the client did not see coming, as those above. One of a list's lookalikes in the place of another. Some moves to or from a root's or a field's handle. In Python, a put-back after an attempt
that removed the key and then failed. Removing the value first gets past each. In Python, an instance that is put back after a whole dict has been put there keeps that dict's components, as in 0.2.0, since a dict may be a change of the same thing.

**Tests.** `PutBackTest`, and `InheritanceTest.aRecordThatIsPutBackDoesNotUndoWhatANewerProgramHasWrittenSince`. The model of `TwoVersionsFuzzTest` has places, in `ModelPlaces`.
In Python, `test_one_that_was_read_by_a_handle_does_not_undo_a_clearing` and `test_an_undo_does_not_take_what_the_other_had`.

**Cost.** Counted, not timed. A read or a write of a collection's entry makes one or two more objects of about 32 bytes. A record with nested ones makes three, and is walked once more. Reading a flat record by its handle makes none.
Only a record with newer data takes more weak references, up to three. Its `put` now reads the old value, in a transaction, where a flat one took a single batch.
