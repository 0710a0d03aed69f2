# record-cannot-become-sealed: a nested record could not be made one of a sealed interface's

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The manual lists the change, but `declare` refused a component that had been a record and was now its sealed interface. And an older program could not open a map or a list that a newer one had made for the interface.

**Cause.** A nested record is stored as its components, and a sealed interface's as a name and components, so the registry could not let one stand for the other. Collections looked for the relation only in the program's own classes.

**Fix.** `Spelling` takes a record and a sealed interface that has it for the same field, in either order, and for handles too. Such a field is stored in the form that the heap first heard of, and `StoredForms` turns each program's values into that and back.
So a program of an earlier release goes on reading what it always did. Collections ask the registry.

To take a stored value with no name for the original record was rejected, since a record of a string and a list looks just like a name and a record. Where the heap expects one record, the others therefore have a new tag, `OTHER_RECORD`.
A client of an earlier release fails on that tag with a `WrongTypeException`, as the manual says that it does for the other records.

The first version missed that indexes decode stored fields by themselves, so a lambda's index failed on such a field. `TwoVersionsFuzzTest` found that, and they now convert too.

**Tests.** In `VersionOrderTest`: `aNestedRecordBecomesOneOfSeveral` and the two after it, which all fail without the fix. `DeclarationFormatTest` pins the bytes.

**Cost.** One new tag in typed values, which nodes never read. A schema with such a field copies each nested value once more as it reads or writes it.
