# received-record-wipes-newer-fields: an older program's message, stored over a value, wiped that value's newer fields

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** An older program sent a record that it had constructed. Another received it, and put it in a map over a value in which a newer program had stored a debt of 500. The debt became 0, with no exception.

**Cause.** Since [moved-record-inherits](moved-record-inherits.md), a record that was read replaced a value whole, even if it had never had the newer fields.

**Fix.** Such a write is refused if the record lacks anything that a constructed one would inherit, at any depth, or if a constructed one would be refused. A zero that a newer program stored is a value, so two of that program's records can still change places.
Where the newer program declared first, the older gives every object the newer fields, empty, and so those do not count.

To let a message inherit was weighed. But the client can't tell news of the same thing from another thing that is being moved, and the second would take a stranger's debt.

**Tests.** `InheritanceTest.anOlderProgramsMessageDoesNotWipeAddedFieldsWhicheverDeclaredFirst` fails without the fix. Three tests there had expected the wiping, and now expect the refusal:
`everyWayToReplaceAValueTellsARecordThatWasReadFromAnEqualOne`, `aRecordThatWasReadBeforeThereWasANewerProgramInheritsNothing` and `aRecordThatWasReadIsToldFromACopyThatHasItsVeryHandle`. The model of `TwoVersionsFuzzTest` had the same mistake.

**Cost.** The last release let such a record inherit. A program that wants that must now construct an equal one.
