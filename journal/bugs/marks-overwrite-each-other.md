# marks-overwrite-each-other: one commit kept only the last of its marks, so an older program's search missed an entry

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A newer program stored two values that needed different [marks](lookalikes-hide-entry.md), with `load` or with two `putAsync` calls in a transaction. The header got one of them, and the older program's `find` missed an entry.

**Cause.** Both calls began to read the header before either wrote it.

**Fix.** An attempt gathers its marks for each index, and always writes them all.

**Tests.** `HeaderMarksTest.aCommitKeepsTheMarksOfAllItsValues` fails without the fix. The case that first showed it passes on real processes.

**Cost.** None.
