# A restart while a zone is down

*A stop no longer suspends anybody: see [farewells](farewells.md).*

**Decision.** The directory suspends an absent member when a partner is about to stop, or after the grace period (R9). Placement knows zones, racks and hosts, and prefers nodes that already share shards.

**The problem.** A restarted member can't vote (R4). So with a zone down, one clean restart left a shard with one voter of three, and its recovery waited for the member that was away.
On six nodes in three zones, half the shards stopped until an operator came. With racks as `host` labels on 400 nodes, 101 shards had a majority in one zone. The repair of a zone at 65% full filled the rest to 97%,
and after it each node had 4.7 partners, where it had 2.

## Who drops the member

| option | verdict |
|---|---|
| The leader, when a follower's acknowledgement says that it is stopping | It needs no coordinator. But Raft knows no zones, and the directory's members must go in an order that depends on them. Not built. |
| The planner takes the node out of the placement | It needs no change to Raft. But the node would delete its copy when it came back (R8), so a roll would copy the heap. Not built. |
| **The planner lists it as suspended** | The choice is a pure function, the leader only follows a list, and the copy stays. |

With no coordinator, a stop is what it was before. The directory outlives any one zone, so that takes a second fault.

A directory of five on zones a, a, b, b and c loses a, then one b, then the other a. I had two bugs there, and a check of every configuration in each millisecond found both. When the b that was to go was the leader,
the ordinary removal of a surplus voter took the second a first. And a new coordinator that had not yet heard from the directory's leader let the second b back in.

**The price.** A group of two voters waits while either is paused, and needs `recover --gone` if either loses its disk. So nothing is suspended sooner than it must be: `aMemberThatWasOnlyPausedStandsInForOneThatDies`.
A dead member is now dropped before its replacement has been copied, and not after. So a crash during a repair no longer needs an operator.

## Trios

I meant to swap members between nodes until the trios had formed again. That would have broken the rule that a node which joins costs at most two copies, and would copy some members twice.
It turned out to be enough to choose well when a member has to move anyway: the member with the fewest ties to the rest leaves, for the node with the most, and waits if that node is busy.
Evening out the members during the outage broke up the pairs that were left (2.2 to 3.5 partners afterwards, in three of five layouts), so that is not done while a third zone is down.
With four shards for each of 99 nodes it still ends at 2.5, where two trios have stood in for each other. Sending back the newest member, whatever its ties, gave 5.5 there.
A cluster that has grown one node at a time is not regrouped.

## Room

*With three zones there is no longer such a repair: see [keeping apart](keeping-apart.md).*

A repair into another zone is only a stopgap, so it stops when the node is two thirds full. It gives that zone two of the shard's three copies, which `status` reports. I chose that over staying at two copies,
since a single node's death is far likelier than a second zone's. The directory is never repaired into a majority in one zone, unless it has only three members.

Seed 6100792, at `f952055c`, left a shard with two copies for good. While it had no leader, balancing had filled the node that came to replace its dead one. So nothing is balanced while such a repair waits.

## Safe to stop

The first design worked the answer out from `status`. But a node that was stopped half a second ago still looks well there, and a script that rolls zones asks just then. So the coordinator holds the question until every node has reported again, or is absent.
