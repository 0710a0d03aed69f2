# resealed-copy: a node that was started on an incomplete copy sealed it as complete

**Status.** Fixed.

**Found by** review.

**How it showed.** A node was started on a copy that lacked files, waited, and was stopped. `restore` then took that directory.

**Cause.** The node wrote a new seal of the files that were there.

**Fix.** It leaves a file named `incomplete`, for which `restore` refuses the directory. That goes when the node is let in as an old disk, since its logs then say so themselves.
`recover`'s dry run also no longer speaks of missing nodes when all are up, and some are on old copies.

**Tests.** `RestoreTest.aCopyThatIsIncompleteStaysSoThoughANodeHasBeenStartedOnIt`, and `BackupTest` for the dry run.

**Cost.** None.
