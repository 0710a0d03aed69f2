# rest-verdict: the simulator took the collector's rests for cycles that had stopped

**Status.** No bug in the system. The check is mended.

**Found by** the simulator, seed 2808772 at 989336c7.

**How it showed.** "Cycles stop in a clean outage". They had not: one ended every 12.5 s, and the check wants five in 40 s.

**Cause.** The check's mistake, as was confirmed independently. The seed has the slowest collector that is drawn, and 13,000 objects on one shard, so
a cycle takes 2.1 s. The collector then rests five times as long, [as it should](../../docs/collector.md).

**Fix.** The 40 s no longer count those rests, of at most five times each completed cycle's length. A cycle that does not end, or does not begin after
its rest, fails as before. The seed and its workload are unchanged.

**Tests.** At 989336c7 the seed fails without this, and passes every check with it.

**Cost.** None.
