# two-moves-one-host: a move and a repair at once put two of a shard's three voters on one host

**Status.** Fixed. A domain can still have most of the voters for a moment, but [it confirms nothing by itself](../two-domains.md) (R13).

**Found by** an independent check.

**How it showed.** A shard was on A, B and C, and C was being drained to D, on the same host. B was away for the grace period, so E began to replace it. The voters were then A, C and D until E's copy ended.
C and D confirmed writes while A was paused, and the shard stopped when their host was killed. No write was seen to be lost.

**Cause.** A leader knows no hosts, and removes a leaving voter only once there are more voters than placed nodes. The directory evened out zones only in groups of five, and counted E as if it voted.
To [keep a leaving voter](restart-in-a-move-beside-zone.md) beside a silent one made this likelier, since D's copy no longer had to outlast B's grace period.

**The first fix.** The directory suspends a leaving voter that shares a host with one of only two others (`Suspensions.crowdingADomain`). If B has yet to be dropped, C goes first, so that host never has a majority.

**What that left.** If B is dropped before D's copy ends, the voters are A and C. D's promotion then gives the host a majority until the coordinator has heard of it, which took 240 ms in the test. So does a leader that has two leaving voters, and removes B first.

| idea | verdict |
|---|---|
| suspend C before D votes | It would shorten that to a tick. But if E or B votes first, the leader drops a good copy for nothing. Not built. |
| suspend D until E votes | It closes the gap if there is an E, but throws away D's partial copy, and a drain then waits for a repair that may be stuck. Not built. |
| tell the leader which nodes share a host, and let it commit nothing on one host alone | It covers every case, but can't tell new sharing from old. A shard that is spreading from zones a, a and b would stop whenever b did. Not built in that form: the fix limits applying, so that the spreading goes on and ends the wait. |
| tell the leader, and let it order its changes by that | Built, but not finished or merged. |

**The attempt.** A change *crowds* a domain if it gives it a majority that includes a leaving voter, where neither the present voters nor the placement give it one.
The leader held D back as a learner until a member elsewhere voted, and removed C before B. That only orders ordinary changes, and alters no format.
With `Suspensions.crowdingADomain` deleted, all of `HostsTest` passed, with this bug's test and that of [third-zone-drops-voter](third-zone-drops-voter.md). So did `ZoneOutageTest` and `LeavingVoterTest`.

The wrong guess was that only a leader promotes. A recovery does too (`RecoveryDecision.successor`): a learner that has the best log, or one that can stand in for a silent voter of two.
With A paused, C and D went on alone, with no operator. To hold D back keeps that chance open for the whole of E's copy.
Random overlapping moves among kills, stops and cuts gave a host a majority in 46 seeds of 1,000.

A second version had such a recovery remove C before it logged any command, or else wait for an operator. That left 2 seeds of 600, which were not traced.
And when C died while D was held back, the shard had no leader 6 s later, for a reason that was not found. Today D votes by then, and the shard goes on.
It changes recoveries, and had run neither in the simulator nor on real processes, so it was left out. A whole fix probably needs the configuration to record that its crowding is new, so that any later leader can undo it.

**Tests.** `HostsTest.aMoveWithinAHostLeavesItNoMajorityWhileAThirdMemberIsBeingReplaced` and the test after it fail without the fix. Its `ifItEndsAfterwardsNothingIsServedFromOneDomain`, `TwoDomainsTest` and the simulator's `DomainCheck` fail without R13.
The first of those replaces `norIfItEndsAfterwards`, which asked that no domain ever have most of the voters.

**Cost.** The shard has two voters until E's copy ends, as in any repair. So it still stops if either host is lost meanwhile, but the other then has every write.
Under R13, calls also wait while only the crowded domain answers.
