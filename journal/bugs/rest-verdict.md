# rest-verdict: the simulator took the collector's rests for cycles that had stopped

**Status.** No bug in the system.

**Found by** the simulator, seed 2808772 at 989336c7.

**How it showed.** "Cycles stop in a clean outage". They had not: one ended every 12.5 s, and the check wants five in 40 s.

**Cause.** The check's mistake, as was confirmed independently. The seed has the slowest collector that is drawn, and 13,000 objects on one shard, so
a cycle takes 2.1 s. The collector then rests five times as long, [as it should](../../docs/collector.md).

**Fix.** The check is as it was. One that left out five times each cycle's length was tried, and withdrawn: an independent reading found that it
excused rests which had not been taken. A replacement should excuse only time that was measured idle, up to that bound.

**Tests.** At 989336c7 the seed passes every other check, given more time.

**Cost.** About one new seed in 20,000 fails in this way.
