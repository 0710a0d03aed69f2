# many-opens-fail-build: opens fail when many programs build one new index at once

**Status.** Open. No fix has been tried yet.

**Found by** an independent check.

**How it shows.** 120 clients on three cores opened a map of 5,000 entries with a new index, and 106 got `PartlyDoneException`. With 30, all succeeded.

**Cause.** Every opener runs the whole build on the same leaves.

**What is left to try.** Back off and poll the header while another build makes progress.

**Test.** `ConcurrentBuildsTest`.
