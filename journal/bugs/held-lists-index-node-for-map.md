# held-lists-index-node-for-map: `held` listed some whole maps by a node of their index

**Status.** Fixed in 0.3.0.

**Found by** an independent check of salvages on real processes at `6d3f2db9`.

**How it showed.** 8 of 43 orphaned maps were listed so, and what was attached could not be opened.

**Cause.** A key-only index points back to its map's header, and a ring is shown by its first member.

**Fix.** The inner parts of collections are taken as starts only after all else.

**Test.** `OrphansTest.aMapIsListedByItsHeaderAndNotByTheIndexThatPointsBackToIt`.

**Cost.** A second pass over the objects.
