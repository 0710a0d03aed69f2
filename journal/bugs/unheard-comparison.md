# unheard-comparison: one cut link stopped every cycle after a forced recovery

**Status.** Fixed.

**Found by** the simulator, seed 2827569 at 8334d3ba.

**How it showed.** A node had a copy of a shard from before a forced recovery, with nothing that the shard lacked. Its link to that shard's leader was
cut, and no cycle began for as long as that lasted.

**Cause.** Cycles wait for a copy that has yet to be compared with the later epoch. It had been, by another member's report, but the coordinator took
only its naming the leader as a sign of that.

**Fix.** A member reports the epoch that its copy may yield to, by the same test that lets that copy be replaced, or that it has
joined already. The seed needed the second, and passes at 8334d3ba with this fix.

**Tests.** `LeftOutCopiesTest.aCopyThatCannotReachTheLeaderHoldsUpNoCycle` fails without the fix.

**Cost.** One more byte for each member in a heartbeat, in wire version 7.
