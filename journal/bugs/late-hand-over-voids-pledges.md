# late-hand-over-voids-pledges: a failed election leaves two stopped nodes waiting for a dead zone

**Status.** Open.

**Found by** an independent check.

**How it showed.** A zone was dead. One node stopped while its partner was paused for 2 s. Then the partner stopped too, and both started. The shards that the first had led waited for the zone. Nothing was lost.

**Cause.** The partner acted on the hand-over after the leader's identity had ended, so it raised its term and got no vote. Any term later than the best log's voids all pledges, though no recovery raised this one.

**Fix.** None was built, since each idea counts more pledges, and needs a new argument. One is to keep the term of the last vote in a recovery on the disk, and to test that. The guard against stale reports would have to change with it. Another is to allow any term up to that of a pledge on the path of sponsors, since an earlier recovery would have had to exceed it.

**Tests.** `FarewellTest.pledgesOutlastAHandOverThatArrivesTooLate` is expected to fail.

**Cost.** None.
