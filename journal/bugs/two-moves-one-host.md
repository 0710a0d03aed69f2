# two-moves-one-host: a move and a repair at once put two of a shard's three voters on one host

**Status.** Open, and narrowed from the length of a copy to a moment.

**Found by** an independent check.

**How it showed.** A shard was on A, B and C, and C was being drained to D, on the same host. B was away for the grace period, so E began to replace it. The voters were then A, C and D until E's copy ended.
C and D confirmed writes while A was paused, and the shard stopped when their host was killed. No write was seen to be lost.

**Cause.** A leader knows no hosts, and removes a leaving voter only once there are more voters than placed nodes. The directory evened out zones only in groups of five, and counted E as if it voted.
To [keep a leaving voter](restart-in-a-move-beside-zone.md) beside a silent one made this likelier, since D's copy no longer had to outlast B's grace period.

**Fix.** The directory suspends a leaving voter that shares a host with one of only two others (`Suspensions.crowdingAHost`). If B has yet to be dropped, C goes first, so that host never has a majority.

**What is left.** If B is dropped before D's copy ends, the voters are A and C. D's promotion then gives the host a majority until the coordinator has heard of it, which took 240 ms in the test. So does a leader that has two leaving voters, and removes B first.

| idea | verdict |
|---|---|
| suspend C before D votes | It would shorten that to a tick. But if E or B votes first, the leader drops a good copy for nothing. Not built. |
| suspend D until E votes | It closes the gap if there is an E, but throws away D's partial copy, and a drain then waits for a repair that may be stuck. Not built. |
| tell the leader which nodes share a host, and let it commit nothing on one host alone | Left to try. It is the only idea that covers every case, since no single change leads from A and C to A and D. |

**Tests.** `HostsTest.aMoveWithinAHostLeavesItNoMajorityWhileAThirdMemberIsBeingReplaced` and the test after it fail without the fix. `norIfItEndsAfterwards` is expected to fail.

**Cost.** The shard has two voters until E's copy ends, as in any repair. So it still stops if either host is lost meanwhile, but the other then has every write.
