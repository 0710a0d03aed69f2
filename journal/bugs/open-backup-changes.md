# open-backup-changes: an open backup's count of messages changed as it was read

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A channel with seven of its ten messages leased read as 3 long, and 27 s later as 7.

**Cause.** An open backup ran ordinary leaders on the stored state, so the former programs' leases ran out, and a sweep that was under way went on.

**Fix.** Each shard takes a founding's first step as it is loaded. That ends the programs with their leases, and gives up the cycle, so it shows what a restore would.

**Test.** `OnlineBackupTest.anOpenOneHasNoLeasesThatCouldEndWhileItIsRead`.

**Cost.** None.
