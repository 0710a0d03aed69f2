# latest-view-ends-in-an-outage: the latest view ended at `--keep`, though no later one could be taken

**Status.** Fixed in 0.3.0.

**Found by** an independent reading of the code at `6d3f2db9`.

**How it showed.** In a test, twenty minutes after a cluster had failed its server had deleted every view, when the latest might be all that was left of the data.

**Cause.** A view's age alone decided.

**Fix.** The latest stays for as long as the schedule calls for a view that the server does not have. With `--every never`, or a period longer than `--keep`, views end as the operator has asked.
A `--disk` with room for only one view still gives the latest up for the next, since no view could ever follow it otherwise.

**Test.** `ViewHostTest.theLatestViewStaysWhileNoLaterOneCanBeTaken`.

**Cost.** Deleted data stays readable for as long as the outage lasts.
