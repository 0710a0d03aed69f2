# example-never-retries-scan: the example set aside a repeated scan without trying it

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A scan that had failed was handed in again, as an operator would do. The worker set it aside at once.

**Cause.** `ScanInbox` remembered the latest job that had failed until another did.

**Fix.** It forgets that job at its next commit.

**Tests.** The end of `FreightApplicationTest.aScanThatCannotBeRecordedIsSetAside`.

**Cost.** None.
