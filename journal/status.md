# Status: silence is not knowledge

**Decision.** Each sentence of `status` rests on what some node has reported, or says who has not heard from whom. It names
`recover` only for a group that is known to have no leader.

## The problem

With only the link between the coordinator and a shard's leader cut, `status` said that the shard had no leader, that cycles were
going on, and to see `recover`. The shard was serving, and every cycle was being abandoned. By the same reasoning `recover --force` was
accepted for that shard. The cause was one habit: a node that the coordinator did not hear was taken to be down.

**Why the simulator and an hour of torture missed it.** Both cut such links, but neither ever read the sentences during a fault. They use
the status to wait for a cluster to be whole. The tests of the sentences only killed nodes, and for a dead node they were true.

## Every sentence, again

| it said | but | now |
|---|---|---|
| the shard has no leader | a follower that is heard may follow one | The followers' word counts, for `recover` too. |
| the same, with most members silent | they may be serving beyond a partition | "can't tell"; the table says `unknown`. |
| see `recover` | also during an ordinary election, and from a node that was itself the one cut off | Only if most members are heard, and they can't elect. |
| on node 1: it has no leader | that was one member's belief | That member does not hear from its leader. |
| cycles are going on | they were begun, not completed | It says which, and for how long none has been completed. |
| ...without program 7 | it had expired | Only live programs are named. |
| node 2 has been silent; 2 of 3 nodes up | only the coordinator may be missing it | It says who has not heard, and whether the node still leads. |
| only 2 of 3 copies | the leader may know that the third keeps up | The leader's word counts. Otherwise "known to be in service". |
| the cluster has 2 hosts | it counted those that were heard | It counts those that are listed, and not draining. |
| drop references, or add nodes | the heap may be full of garbage that waits | It says so. |
| `forget` it | it may be only cut off | "If it is gone for good". |
| reads and writes go on | the node that answered could not know | They "need no coordinator". |
| 0 objects, holds 0, the latest cycle in 0 ms | a new coordinator had no report | `?`, or nothing. |
| a drained node is up | it may have been stopped | It is counted apart. |
| in one node's own status, the others are silent | it had not asked them | `unknown`. |

The one real choice was the second row. Two dead nodes of three are the very case that `recover` is for, and `status` used to
name it. But from the third node that looks exactly like being cut off from two healthy ones, where forcing the group on splits it. So it
now points to the operator's guide, which begins by finding out. Three tests had demanded the old sentence, and demand the new one.

`StatusUnderCutsTest` cuts links at random, asks every node that will answer, and compares each answer with the groups' real state.
The fourth row was found by the new tests, after we had gone through the sentences by eye.

## A killed program is a notice

A service that was killed raised `driftwood_cluster_problems`, and failed `status --check`, for the ten minutes of its lease, with nothing
for anybody to do. So the status now has *notices* beside its problems. An absent program is a problem only if some room is short, if its
lease never ends, or if cycles stop. Any shortage counts, whatever its cause, since nothing that is dropped to relieve it is freed meanwhile.
Leaving the sentences out was the other way, but they are what explains why old garbage stays.
