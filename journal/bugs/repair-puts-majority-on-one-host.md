# repair-puts-majority-on-one-host: a repair put two replicas on one host, whose loss then lost confirmed writes

**Status.** Fixed.

**Found by** an independent check of 0.2.0, on real processes with default settings. An earlier run, seed 9315 of torture, had shown it, and was put down to the test's premise.

**How it showed.** Three hosts had two nodes each. One host was away for 55 s, and every shard was rebuilt on the other two. One of those paused for 2 s, and the other was lost meanwhile. Three shards each lacked over 1,200 confirmed adds. Zones did the same.

**Cause.** R13 asks for two domains only while no domain has a majority of the placement. The planner preferred other domains, but took any node when there was none. So the repair turned the rule off, and made writes less safe than two replicas had been.

**The same mistake elsewhere.**

| where | what it did |
|---|---|
| a drain, or a refused copy, with no room in its own domain | moved beside another member |
| a dead node's last resort, and a third member for a shard with two | the same |
| a shard with four members | lost its last, though that might be the only one in its domain |
| a new shard, while a domain was away | began with two members in one |
| a shard that went on from its last member | looked only at hosts, and always took three nodes |
| the directory | took a majority in one zone if it had three members, or the dead zone had one node. It grew to five by counting only zones. It gave up the last member of a domain that was down, so the loss of another took a salvage |
| a restore or a salvage | let programs in before the planner had moved anything. A restore's plan knows no sites |
| `safe-to-stop` | counted a majority in one domain, which confirms nothing |

**Fix.** [One rule](../keeping-apart.md), R15, which every choice of a node goes through (`Separation`). A founding opens only once its groups are apart, or the map has stood still for five minutes. A restore's plan takes the addresses' machines in turn.
`drain` refuses the last running node of a third domain. `safe-to-stop` also asks for two domains, and `status` says in which to add a node.

At first a founding waited only until every placement was apart. An independent check restored over a slow link, and lost a host while the last copy was under way. Nothing was lost, but it took a salvage. So it now waits for the voters too
(`SeparationTest.aGroupIsSpreadingUntilTheVoterThatCrowdsItHasGone`).

**What is left.** With one domain away past the grace period and a second lost for good, `recover --gone` is enough only if the directory has five members, and the first had just one of them. Otherwise the directory has dropped its absent voters (R9),
and it is [last-of-directory-needs-salvage](last-of-directory-needs-salvage.md). That salvage loses no shard's write. So does one after a domain is lost in the moment when a group has four voters, two of them there, though it can't prove that.

**Tests.** `SeparationTest` checks every plan of each case above, and of random histories, for zones, racks and hosts. `LostDomainTest` has the first scene, and allows no salvage. `RestoreOnSharedDomainsTest` and `StopChecksTest` have the last two rows.
The simulator compares each map with the one before, which catches the planted `repair-crowds-a-domain`.

Tests that asked for the old repair now ask for its absence: three in `ZonePlacementTest`, and one in `ZoneOutageTest`, which also no longer excuses any shard for a majority in one zone. Those of the record of lone deaths went with it.
The simulator now replaces a destroyed machine in its own domain, and always does if it was the last there, since no repair could end otherwise.

A second reader found two checks weaker for this, and they still are:

- That fault no longer leaves a third domain gone under load. Only the lost majority does, with `recover --gone`. A drain of a stopped domain has only scripted tests.
- `DomainCheck` asks nothing of a group in a founding while one of its nodes has yet to say where it is. No program has joined by then. And its check of R15 reads only placements, so voters that crowd a domain rest on `HostsTest` and on the check of R13.

**Cost.** While a third domain is down, its shards have two replicas, and wait while either is away. Before, they had three on nodes that had the room. A restore whose plan shares domains opens later, by the time that the moves take.
