# example-inbox-dies: two large scans killed the example's worker for good

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two scans with a terminal's name of 1.7 MB were accepted. The worker died of a `BadArgumentException`, and again after a restart, so no later scan was recorded.

**Cause.** Their commit passed the limit on a request. The worker caught only outages, and the job went back to the front of the queue.

**Fix.** A name of more than 200 characters is refused when it is handed in. That is not checked in the record's constructor, which would make stored scans unreadable. The worker outlives any exception, and moves a job that has failed, or that it cannot read, to a second channel. It goes by the job that failed, and not by `attempt()`, which outages raise too.

**Tests.** `FreightApplicationTest.aScanThatCannotBeRecordedIsSetAside`.

**Cost.** The example has one more root.
