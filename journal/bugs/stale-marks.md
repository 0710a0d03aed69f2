# stale-marks: a copy that was set aside kept the marks of earlier identities

**Status.** Fixed.

**Found by** review.

**How it showed.** It has not, in any run.

**Cause.** A mark says that nothing has been lost since its identity began (R4). A crash can keep one beside entries that its identity acknowledged. If that copy was then set aside,
a recovery would not count it as lost.

**Fix.** A damaged copy that is set aside keeps only the mark of the present identity, which has acknowledged nothing.

**Tests.** `RaftLogTest`.

**Cost.** Such a copy may count as lost where it did not have to.
