# derived-index-fails-on-old-backup: a search by a derived index in a backup of 0.1.0 threw `NullPointerException`

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the operator's tools, at `6d3f2db9`.

**Cause.** An open backup was on protocol 10, where a new index was declared as a legacy one, and a derived legacy index has no keys.

**Fix.** An open backup is on protocol 11 at least, now that 10 is no longer spoken. The code that declared legacy indexes, or kept them up for 0.1.0's programs, is deleted.
What recognises and replaces one stays, since a backup can be of any age.

**Test.** `IndexUpgradeTest` has 0.1.0 take a backup, and searches it by a derived index.

**Cost.** None.
