# quarantine-record: the list of files that are set aside could outgrow a record

**Status.** Fixed.

**Found by** review.

**How it showed.** It was only read. With tens of thousands of segments and dozens of damaged groups, a node would have failed at each start.

**Cause.** The one record named every file once for each group, and a damaged log has every group keep every file.

**Fix.** Each file is named once, and each group has a bit for it.

**Tests.** `QuarantineTest.manyGroupsThatKeepManyFilesFitOneRecord` fails without the fix.

**Cost.** The record's format on disk has changed.
