# in-place-import-refuses-own-export: a large mutable value could not be imported in place

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** `import --in-place` stopped at an unchanged export of a value of 600 KB with eight strings, and `--check` passed the file. The check also passed a partial line that made its object too large.

**Cause.** Each component was set by itself, and each string's change rewrites the whole object. A request may rewrite 4 MiB. Only the shard found that out, and the check never commits.

**Fix.** A line is merged with the stored value as it is for `--replace`, and the object is rewritten once. So the two modes share their code, and the check sees the size of the result.

**Test.** `DataCommandsTest.aLargeMutableValueIsImportedInPlaceAndOneThatWouldBeTooLargeFailsTheCheck`.

**Cost.** A line reads its whole object, so it is tried again if a program sets any field of that meanwhile. It used to conflict only on the nested records that it merged.
