# list-of-backup-unreadable: a transaction could not read a backup's list if its next page was missing

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Reading an empty list, or one of 1,024 elements, threw "a backup can only be read".

**Cause.** A transaction tries to make a missing page, so as not to conflict with itself later. It went on without the page only after a `RefusedException`.

**Fix.** It also goes on after a backup's refusal.

**Tests.** `OnlineBackupTest.aTransactionReadsAListWhoseNextPageWasNeverMade` fails without the fix. The case that first showed it passes on real processes.

**Cost.** None.
