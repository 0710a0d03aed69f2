# last-release-cannot-skip-other-record: a client of the last release could not read a value whose newer component it should have ignored

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With the three versions of [other-record-loses-its-tag](other-record-loses-its-tag.md), and the first on the last release, its read failed with "unknown code 14 for Tag".

**Cause.** The new tag was written before the upgrade was finished.

**Fix.** It is written only from protocol 10 on, when the cluster turns such clients away. Until then the write throws a `WrongTypeException` that says to finish the upgrade.
So the case that first showed it now stops at the newer program's write. A mark made of the old tags was weighed, but whatever it is, some record of an old client would read it as its own components.

**Tests.** `DeclarationFormatTest.theOthersAreNotStoredWhileTheLastReleaseMayRun` fails without the check.

**Cost.** A nested record that has become a sealed interface takes the other records only after `finish-upgrade`.
