# third-zone-drops-voter: a move that spreads a shard leaves it two voters for the whole copy

**Status.** Fixed.

**Found by** an independent check of the fix of [two-moves-one-zone](two-moves-one-zone.md). No release has it.

**How it shows.** Three nodes were in zones a, a and b, and a fourth joined in c. Each shard dropped a voter at once. The node in b was then killed, and the shard that was being copied had no leader until it came back. Nothing was lost.

**Cause.** `Suspensions.crowdingADomain` sees three voters, of which the leaving one shares a zone with another. That is just what it sees after two overlapping moves.

**Fix.** The two states differ only in their history, which the directory does not have. The leader does, so the rule has moved there (`Crowding`), and `Suspensions.crowdingADomain` is gone.
A leaving voter is dropped only if the last full set of voters had no majority in its domain. It goes before a removal that would leave it crowding, or just after such a promotion.

| idea | verdict |
|---|---|
| the directory drops it for a zone or a rack only while two moves overlap | It passed the test, but kept the bug for hosts. And if the absent voter had been dropped before the copy ended, one zone kept two votes for the whole repair. |
| the directory suspends it before its replacement votes | From reading, a plain restart during a move looks the same, and would drop a good voter. Not built. |
| the leader also holds back the promotion | [Tried before](two-moves-one-host.md). It changed recoveries, and R13 has made it needless. |

**Tests.** `HostsTest.aShardKeepsThreeVotersWhileItSpreadsToAThirdZoneOrHost` fails without the fix. The tests of overlapping moves beside it are unchanged, and catch the planted `leaver-crowds-a-domain`.
`TwoDomainsTest.aRemovedMemberKeepsTheOnlyCopyOutsideADomain` now places the voter that the leader would otherwise drop first.

**Cost.** A leader that is elected in the tick between such a promotion and the removal keeps the voter until the repair ends. Nothing is confirmed in that domain alone (R13), but to lose it meanwhile would take a salvage.
