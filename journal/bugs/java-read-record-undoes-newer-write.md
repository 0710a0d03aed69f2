# java-read-record-undoes-newer-write: a record that an older Java program has read overwrites a component that it lacks

**Status.** Fixed in 0.3.0. Release 0.2.0 has it.

**Found by** an independent check.

**How it showed.** A newer program stored a `hazard`. An older one read the order. The newer changed the hazard. The older stored the very order again, or a new one with the very cargo that it had read,
and the first hazard was back, with no error.

**Cause.** A record that was read was refused only if it lacked a component that the replaced value had. Where both had it, the carried value won. [moved-record-inherits](moved-record-inherits.md) chose that,
so that two records can change places. A flat record's `put` did not even read the old value.

**Fix.** By its values alone, half of a swap is just like a stale put, so the client goes by places. `Placing` has the rules.

- A record that is stored with more than its class has remembers its object, its entry (map and key, or list and index), and its path inside the value. A collection's handles remember their entry too.
- Put back there, it is merged as a constructed one is, so what is stored now stays, even if it has been cleared. Elements that look alike go by what they carry, and are refused if that has changed. So if a newer program only exchanges its data among them, that counts as a reordering, which the write undoes.
- That alone breaks an undo: after `put(k, b)`, `put(k, a)` would give `a` the newer data of `b`. So the client notes where it has put something else, once that has committed. Only the readings of a place keep its notes,
  so nothing depends on when the JVM collects.
- A record that was read by a handle has only part of a place. If the handle came from the same entry, it is refused unless the very object is there, since the handle may have been read after it left.
  If it came from a root or a field, it is refused over a lookalike, or by `createInPlaceOf`. All of these only where the newer data differs.

Python had two of the same faults. An instance that was read by a handle filled a component that had been cleared, and an undo took the other value's components. Both are now refused, as Python refuses any move over other data.

**What it does not do.** A record from another key, index, object or message replaces a value whole, with its own newer data. That is a swap's half, and the check's third case, a cargo that is copied from another order.
The manual now says so. The same goes for one that was read by a root's or a field's handle, whose object has since been replaced by one that also looks different to the older program, unless `createInPlaceOf` is given the very record.
To tell that from a move, every handle that is decoded would have to remember its holder, which every read would pay for. A record that was read with nothing more has no place, and is refused as before.

**Tried, or thought through.**

- To refuse wherever the replaced value has other newer data. It was built, and refused moves that work in 0.2.0: two tests each in `InheritanceTest` and `OlderWritersTest`.
- To allow the write if the program has also read what it replaces. Records are held weakly, so a swap would fail or not by when the JVM collects. And `update` reads the latest value, even if its function returns a stale one.
- To note a move when it is made, and not at the commit. A second attempt at an undo would then find its record at home, and keep the other's data.
- To keep what is stored whenever the two look alike, with no places. Two prices of five, in different currencies, could not be swapped.

**What an independent check found in the first version.** Four wrong results that 0.2.0 does not give, and two gaps.

| what went wrong | what was done |
|---|---|
| Lookalikes in a list were paired in the order in which they had been read. A reversed list that was stored twice exchanged their data. | That rule is gone. |
| A key's own earlier handle, put back there, did not count as something else. | Only a copy that the same transaction has made in its place is spared. |
| A record that was read by its key's old handle was put back over a lookalike, which may be a twin that has been moved there. | It is refused. |
| Null did not count as something else. | It does, in an object's own components. |
| A lookalike that joined a list took the stored element from the one that was put back. | That one has the first claim. |
| `createInPlaceOf` displaced the key's value though its copy went elsewhere. | Its handle carries that until it is stored. |

**Tests.** `PutBackTest`, and `InheritanceTest.aRecordThatIsPutBackDoesNotUndoWhatANewerProgramHasWrittenSince`, which had expected a refusal and now expects the newer value. The model of `TwoVersionsFuzzTest` has places, in `ModelPlaces`.
In Python, `test_one_that_was_read_by_a_handle_does_not_undo_a_clearing` and `test_an_undo_does_not_take_what_the_other_had`.

**Cost.** Counted, not timed. A read or a write of a collection's entry makes one or two more objects of about 32 bytes. A record with nested ones makes three, and is walked once more. Reading a flat record by its handle makes none.
Only a record with newer data takes more weak references, up to three. Its `put` now reads the old value, in a transaction, where a flat one took a single batch.
