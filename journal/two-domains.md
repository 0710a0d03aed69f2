# Confirming a write from two domains

**Decision.** A leader applies an entry only once it is committed and synced in two zones, two racks and two hosts, at each level at which no domain has a majority of the placement (R13, `DomainQuorum`).
Commitment, elections, messages and files are as they were.

## The problem

A move within a host beside a repair could give that host two of three voters, and its loss then lost confirmed writes ([two-moves-one-host](bugs/two-moves-one-host.md)).
Two attempts had tried to keep such configurations from arising, by suspending voters and by ordering changes. Each left a way in, since a leader, a recovery and an operator's excuse can all choose voters.

## Why this is exact

A leader answers only from what it has applied. It begins to serve only once its own first entry, which follows every earlier one, is in two domains. So whatever was confirmed or read is in two, whoever chose the voters.

| option | verdict |
|---|---|
| order the changes so that no domain gets a majority | Tried before. 2 seeds of 600 still failed, and it changed recoveries. |
| limit the commit index | The entry that adds a learner elsewhere could not be committed, so a crowded pair could never repair itself. |
| limit applying | Chosen. The pair commits that entry, and the learner's acknowledgement releases the calls. |

## What the first design missed

- **A leader that does not serve yet must apply freely.** The design limited every leader. But the directory's leader learns where its members are by applying, and a member of unknown site does not count.
  One that was elected behind could have waited for a map that only it could make. It answers nobody until it serves, so the limit is now on beginning to serve, and on applying afterwards. This was found by reading.
- **The window of proposals counts from the limit.** Counted from the commit index, a held leader would log up to 2 MB that it can't checkpoint. On a small disk that is the room which the learner's entry needs.
- **A held leader must be able to hand over.** A transfer waits until all is applied, which would have held a graceful stop until it gave up.
- **A held leader feeds every member at once.** On a slow network the eager follower may be the one on the leader's own host, and each write would wait 10 ms for the other's batch.
- **The limit never falls.** If it did when the placement changed, an entry that is applied in slices could be left half done.

## Cost

The domains are numbered when the members, the placement or the map change. Levels that divide the members alike are kept once, so a settled shard has one. An acknowledgement that moves the commit index then costs three comparisons of references
and one pass over three numbers, and allocates nothing. In a tight loop on a busy machine, five runs of 20 million took 29 to 34 ns each and allocated 0 bytes, with a fence to reset it counted in. No whole cluster was timed.
The prototype compared strings for every pair of members at every level. In a settled group the limit is always the commit index, so no message leaves later.

Calls wait while only one domain answers. That is new for a shard that is spreading from zones a, a and b when b dies: it waits until the replica in c has its copy. A directory in that state waits for a member that is already placed, since it can log no new placement.
A leaving voter that crowds a domain is [still dropped](bugs/third-zone-drops-voter.md), because to lose a domain that has most of the voters still takes a salvage, though one that loses nothing confirmed.

## Tests

`TwoDomainsTest` has each clause, and `HostsTest` the original scene. In a quarter of the simulator's seeds the machines share domains, and `DomainCheck` compares what leaders serve with what disks have synced.
Its first version looked only at the groups in each node's map, and failed seed 5 wrongly: a founder can acknowledge a new shard's entries before its map has the shard.
Seeds seldom hold a leader for as long as an election timeout, so the waiting itself rests on the scripted tests. The planted bugs are `confirmed-from-one-domain`, which seed 37 caught, and the scripted `established-in-one-domain`, `served-with-no-placement` and `new-leader-serves-from-one-domain`.

## What the round's fixes cost the replan

The baseline `4171a986` and `f6697ed4` took turns on a 32-core AMD EPYC, in two sets of three runs, of 10 s and of 6 s. The later build has this rule, anchors, and the first changes to applying and routing, so this is no figure for the rule alone.

`./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --rate 180000 --warm-up 15 --seconds 6`

| | `4171a986` | `f6697ed4` |
|---|---|---|
| p50 in ms, first set | 5.8, 3.7, 3.7 | 4.9, 13.0, 8.1 |
| p99 in ms, first set | 221, 7.8, 7.8 | 11.4, 34.9, 27.7 |
| p50 in ms, second set | 6.5, 4.3, 4.5 | 3.9, 6.3, 3.4 |
| p99 in ms, second set | 27.7, 8.6, 10.0 | 8.6, 31.5, 6.9 |
| replans for a second of the nodes' time, second set | 33,725; 31,031; 30,706 | 32,140; 34,406; 32,927 |

Nothing was missed or wrong. The first set looked like a regression, and did not record the disk. In the second, the slow run of each build was the one whose disk stalled, and the others were no slower than before. So no cost is shown, but four of the later build's six runs missed 10 ms, against three.
