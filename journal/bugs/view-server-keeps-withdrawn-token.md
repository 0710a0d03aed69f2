# view-server-keeps-withdrawn-token: a view server that could not use its new credentials went on admitting a withdrawn token

**Status.** Fixed in 0.3.0.

**Found by** an independent reading of the code at `6d3f2db9`.

**How it showed.** It was not shown on real processes. A node does the same, but then fails `status --check`, on which the manual's steps rely. A view server is in no such check.

**Cause.** Files that can't be used leave the whole of the earlier set in force.

**Fix.** After 10 s of that the server serves nobody, and says why to each question and in `driftwood_views_failing`. The wait is for files that are replaced one by one.
To apply the digests alone was rejected: it does nothing when they are the file that can't be read.

**Test.** `ViewHostTest.aServerThatGoesOnDoubtingItsCredentialsServesNobody`.

**Cost.** Bad files of credentials now stop reports, until they are mended. The server goes on taking views.
