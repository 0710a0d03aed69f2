# A farewell that outlasts the last running member

**Decision.** A member that ends its identity also writes that on its own disk, with the identity of its one sponsor. A recovery counts this pledge only beside that sponsor, and only if nobody has been in a later term (R11).

## The problem

[Farewells](farewells.md) are kept in memory. A shard is on A, B and C, C is silent, and B stops. If A then stops or crashes, or was paused and never heard B, the shard waits for C:
[two-stops-beside-zone](bugs/two-stops-beside-zone.md), [crash-beside-stopped-node](bugs/crash-beside-stopped-node.md) and [stop-beside-zone-and-long-pause](bugs/stop-beside-zone-and-long-pause.md).

## Options

| option | verdict |
|---|---|
| B stays until C's grace period is over | A stop would take more than the 30 s that it is allowed, and a whole cluster that is stopped in turn would again drop its first node. Not built. |
| A saves B's farewell as soon as it hears it | A and C may go on, and A be put back to a snapshot. That loses writes with one old disk. Not built. |
| **A saves its own end, once it has given up on C** | From then on A goes on with nobody but B, so B's disk shows whether it has. |

## The rule

A member makes a pledge at one of three moments. Its identity has ended in each, and it never names a second sponsor.

- It is stopping, and a voter has answered its farewell. That voter is the sponsor, as before.
- It is stopping, and has waited 12 s in vain for a silent voter. It names the voter that it heard last, which may have stopped too. Any guess is safe.
- It is running with no leader, a partner has said farewell, and the others have been silent for the grace period. It forgets its earlier identities, and so no longer counts as a member that has stayed.

If every other voter has said farewell, the last one makes no pledge, and so none of the group's count. Snapshots of a cluster that was stopped as a whole still wait for every member.

## Why it is safe

A recovery that does without some nodes needs a majority of proven ones: stayed, vouched for, or now pledged. Take the first committed entry that the best log lacks. Some proven node synced it.

1. If it did so under the identity that the configuration names, the entry comes before that identity's farewell or pledge, with which its log was compared. So the entry follows an earlier recovery R of which the best log knows nothing, and whose term is later than that log's.
2. If no pledge counts in our recovery, the argument for farewells applies. Otherwise nobody has reported a term later than the best log's. A vote is on the disk before it is sent, so every node that voted in both is on an old disk. It is enough to find two such nodes, or one that has kept running.
3. If R had every member, any two of ours will do. Otherwise some node N is proven in both. Let N0 be the identity that is named on it where the two best logs part. That place lies between the committed and the latest configuration of each recovery, so each proved N by N0.
4. If N0's process is still running, its disk shows its vote in R. If that process was running in R, then N0's farewell or pledge came after the vote, and its term was compared with the report's. Either contradicts step 2.
5. So both recoveries rest on the end of N0. An identity names one sponsor S0, in its farewell and in its pledge alike, and nobody else ever takes that part. A voucher needs S0's own process. A pledge needs that, or S0 to be still named and itself vouched for or pledged. So S0's node is proven in both recoveries too, and it is the second node of step 2.

A member has *stayed* if the committed configuration and the latest both name an identity of its process. To count one that is being dropped [lost a write](bugs/dropped-voter-returns.md). The steps need only that it has run since before R, and that our recovery needs its vote, as it needs that of every possible member that reports.

A report may be stale. But a recovery by pledges asks for the very next term after the best log's, and a member that has voted in R refuses that.

This allows for one old disk, as a recovery of two voters under R9 does. If both A and B are put back to snapshots from after their pledges, and C stays silent, they go on from there, unless a witness objects (F6, F7). R9 had the same limit in the same situation.
The case of a sponsor that an operator has wrongly declared gone stays outside the argument. A pledge to a sponsor that answered does not outlive the lapse of its farewell in a sponsor that has stayed. One to a guessed sponsor does.

## What failed on the way

- The first rule lost a confirmed write: [two-sponsors](bugs/two-sponsors.md). Its argument followed a path of sponsors, and took nodes for identities.
- The first idea was one seal, on the last member's disk, for all whose parts it held. In a directory of five, two members that stop at once don't answer each other, so nobody would hold a majority.
- The stop can take the directory's majority too. Then nobody suspended the dead zone's members in the shards that B is not in, and a crash at 40 s stopped those. Each node now times its partners' silence by its own probes. With no coordinator for 2 s, the leader of three voters drops one that has been silent for the grace period. That is an ordinary change of configuration.
- In 4 of 300 seeds of the new scene, the grace period ended just after B's farewell. A logged C's removal, could not commit it, and took B for its only partner, so it made no pledge. A removal that is not committed now counts as a silent voter.

## The price

- Once A has made its pledge, C can't stand in for B, and the shard waits for B or for `recover --gone`. That is so from the end of the grace period, as under R9. No rule can have both: see the second option.
- A stop writes one small record, `pledges`, for each log. A report has one more field, in protocol 10.
- A recovery by pledges gets one term. If one of its members crashes after the vote and before its first entry, the group waits for the silent node.

## A test that did not allow for pledges

`RecoverCommandTest.allAreStoppedAndOneNeverReturns` once waited in vain for advice on all four groups: the shards were stuck, but the directory had gone on with nodes 1 and 2.
R11 allows that if each has pledged to the other. Node 2 guesses the voter that it heard last, and an idle directory may have said nothing between node 1's farewell and node 3's pause. That is from the status and the code, since the nodes' logs were not kept.
The test now commits in every group before the pause, so that node 2 has heard node 3 last. Its assertions are unchanged. A second reader agreed, and saw a far narrower race of the same kind in the test that stops all at once.
