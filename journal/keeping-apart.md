# Two replicas apart, rather than three with two together

**Decision.** Where the cluster has three zones, racks or hosts, no plan gives one of them a majority of a group (R15, `Separation`). A group that can't be repaired otherwise goes on with two members. R13, messages and files are as they were.

## The problem

A repair beside another replica turned R13 off, and one pause and one lost host then [lost confirmed writes](bugs/repair-puts-majority-on-one-host.md).
[The earlier choice](zones.md#room) was for three copies, since a node's death is likelier than a second zone's. But that death costs two replicas only a wait, and the zone's cost three their data.

## Options

| option | verdict |
|---|---|
| repair as before, and keep R13 on whenever three domains are listed | Nothing would be lost. But the pair would still commit alone, so after its loss no recovery could prove that, and it would take a salvage. The third copy would not help when the lone member is away either. And a directory that a restore had put on one host could never log its own move. |
| the third copy as a learner | It needs a new kind of member, and a recovery already counts a learner as a possible voter. Not built. |
| never give a domain a majority that it lacks, however many there are | A shard with a member in each of two zones could never have a third, and no drain down to two zones would end. |
| **the same, at each level that has three domains** | Chosen. It only removes choices from the planner, so it can't hold up a group that serves today, and a cluster of one or two hosts is not touched. |

## Which domains count

One that is down counts for as long as it holds a member. No length of silence shows that it won't return, and a repair is just what would make its return useless. So it takes an operator: a drain of its stopped nodes, or `recover --gone`.
The cluster then has two domains, its groups get three members there, and `status` says that losing one could lose data.

A drain of such a domain's last running node is refused, as one is that would leave two nodes. I had first allowed it. But to drain a node before adding its successor is an ordinary mistake, and would have turned R13 off for every shard.
To have that drain wait instead would need a draining node to count while it runs, and a reboot of it would then have given the domain up.
An independent check found that the refusal also met a repeated drain of a fourth domain's only node, which was no longer counted itself (`LostDomainTest.theDrainOfAFourthDomainsOnlyNodeCanBeRepeated`).

A dead node that holds nothing does not count, or a cluster of two hosts that had replaced one would make no more shards. Nor is a node whose label was left out a further zone, if its host has one.
I had first counted it, and a new shard on zones a, b and that one could find no third member that suited both zones and hosts.

## New shards

While a third domain is away, a node that joins gets no shard until it is back. A shard that the heap needs begins with two members. At first that meant only one for a heap that had outgrown the rest.
An independent check killed a host during `init`, and the cluster never made a shard at all. So until one has opened, the usual number are needed (`LostDomainTest.aClusterThatLosesOneBeforeItHasAShardOpensWithTwoMembersInEach`).

## What it removed

The directory had its own rule against a majority in one zone, with an exception for a zone that had lost its nodes one by one. That needed `ZoneLosses`, and a record in the map. Both kinds of loss are now treated alike, so the planner
writes that record empty. Maps of protocol 11 may still have one, and are read as before.

An outage of one zone of three now copies no shard, and its return moves none back. So the trios stay whole: with four shards for each of 99 nodes, a node has 2 partners afterwards, where it had 2.5.

## What it costs

A shard with two voters waits while either is paused or restarting, and needs `recover --gone` if either loses its disk. That was already so for clusters over about 45% full, for which there was no room.
A directory that keeps the dead voter of a third domain waits for it after a power cut, or for `recover --gone`.
