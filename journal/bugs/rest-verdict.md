# rest-verdict: the simulator took the collector's rests for cycles that had stopped

**Status.** No bug in the system.

**Found by** the simulator, seed 2808772 at 989336c7.

**How it showed.** "Cycles stop in a clean outage". They had not: one ended every 12.5 s, and the check wants five in 40 s.

**Cause.** The check's mistake, as was confirmed independently. The seed has the slowest collector that is drawn, and 13,000 objects on one shard, so
a cycle takes 2.1 s. The collector then rests five times as long, [as it should](../../docs/internals/collector.md).

**Fix.** The check's 40 s no longer count the time in which the coordinator was seen idle under an outage boundary, up to five times the length of the cycle that it had just
completed (`RestClock`). A cycle that fails earns nothing, nor does one that drags on, nor a rest that is not taken. So 40 s of anything else still fail.

An earlier replacement left out five times each cycle's length, and was withdrawn: an independent reading found that it excused rests which had not been taken.

**Tests.** `RestClockTest`. At 989336c7 the seed fails, and passes with this check put in.

**Cost.** None. No seed's schedule changes.
