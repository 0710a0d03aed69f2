# expect-fails-on-loop-after-rejoin: after an expiry, `map.expect` on the client's loop threw for ever

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**How it showed.** A program began its transactions from callbacks. After a pause of 10 s it rejoined, and none of 50 committed: each threw `IllegalStateException`, for a blocking call on the loop.

**Cause.** A named map is opened again after a rejoin, which blocks. The calls that give futures have a thread do that. `expect` gives none, and blocked.

**Fix.** It takes the map as they do, and the commit waits until the expectation has been noted.

**Test.** `RejoinTest.aMapsExpectationWorksOnTheLoopAfterwards`, which also has a false expectation in a body that does nothing else.

**Cost.** None while the map is open.
