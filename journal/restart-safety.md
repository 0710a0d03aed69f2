# Restart safety

**Decision.** An identity never outlives its process. A restarted member joins as a new one, and its disk is only a
head start. If too few identities are left for an election, *all* the members agree a new term and roster.

## The problem

Raft assumes that a disk keeps what was synced. Ours may come back empty, or as last week's copy, and an old copy looks
perfect. Say A and B have acknowledged a write while C lagged. B returns with an old disk while A is cut off, and B and
C elect a leader without the write. Here that is worse than a lost write: a shard that goes back in time holds
references to objects that other shards have since freed.

## Options

| option | verdict |
|---|---|
| trust the disk | Loses writes: 20 of 300 seeds of `RandomFaultsTest` when planted. |
| keep the identity, but stay silent until caught up | It may still vote twice in a term, and a leader still counts what it acknowledged before. Not built. |
| record each start in the directory | The directory has the same problem, and restarts would wait for it. Not built. |
| **a new identity for each process** | Every promise is in memory. Votes need not even be stored. |

A one-use token for clean stops, to skip the change of roster, was planned and not built. A restarted follower is a
voter again in 50 ms (median; 103 at worst, over 300 seeds of the test cluster) plus the time to load its checkpoint,
and it would have to load that anyway. What the token would add: a group stopped cleanly could start with one member
missing. Today that takes an operator.

## A minority restarts

Incarnations are random, so they have no order, and a late "hello" from a dead process must not evict a live one. So
the newcomer never announces itself. The leader's own heartbeat, addressed to the old identity, reaches the new one,
which says so. That proves that the old one came first, and is dead. One roster entry drops it and adds the new one as a
learner. With two voters left, both must sync each entry, just as with three of which one is dead.

Its old log is some past state of a Raft log, so Raft's matching rule makes it safe to start from.

## A majority restarts: the level-up

A member is *frozen* until it first votes or acknowledges. Members without a leader survey each other.

1. The latest log that is found says who is needed. Nothing happens until all of them have reported.
2. If some member could still win an election, that is left to happen. Otherwise those that are not frozen *retire*:
   they take new identities, as if they had restarted.
3. The member with the latest log claims a term above all that were reported. Each of the others grants it, durably,
   if it is still the frozen identity that reported and has granted no higher claim.
4. With every grant it leads that term. Its first entry is a roster of the new identities, and Raft does the rest.

**Why nothing is lost.** An identity is frozen only once, so the report and the grant show that all were frozen at the
same instant, with the logs that they reported. Every committed entry was on two disks, at most one disk is lost, and
all were asked. So the latest log has it. A grant is a vote, so a term has one claimant; and an identity that has
granted a later claim refuses the earlier leader.

Each detail below answers a way to lose data. All but the tombstone were found by argument, and then planted to
see a test fail.

| detail | without it | caught by |
|---|---|---|
| wait for all, not a majority | the only good copy is the absent one | 45 of 300 seeds, and five scripts |
| ask the nodes of every roster that may be uncommitted | a stale leader's roster excuses the node that has the latest entries | a script; no seed |
| a member that deletes its copy keeps a tombstone | see below | 1 of 25,000 seeds, and now a script |
| ask learners too | one may have been promoted, in an entry that only it and the lost disk have | not planted |

**Deleting is forgetting too.** The argument first missed that. A member lags in a roster {A, B, C}; the group replaces
C with D, and C deletes its copy; then A returns with an old disk. A, B and C all report, one disk is lost, and none of
them has heard of D. The first defence was to ask the nodes of C's placement as well. But a placement is a wish, and
can move on again: seed 30530 lost 380 writes that way. Now C keeps a *tombstone* of about a hundred bytes: what its
last leader had committed, and the roster then. No level-up starts from a log that is behind a tombstone. The placement
is still asked, in case the tombstone's disk has been lost since.

Two first drafts were wrong. In one, a member promised itself to whichever survey had asked last; two surveys that
crossed could then both succeed. Terms order them. In the other, the new roster was written first and an election came
after, so two rosters could have the same index and term.

To know which rosters are committed after a power cut, each entry says how far behind it the commit index was, and a
leader adds a blank entry after each roster commits. Otherwise an idle group would wait for a node that it had replaced.

## Empty is not new

A group starts empty only on the processes that its placement names as founders, and only once.

A level-up used to go on with one voter empty. But replacing a lost disk copies the group's data, and not that disk's
knowledge of who came after it. Say B dies and is replaced, and later C loses its disk and is replaced. After a power cut, A
comes back from a backup, and A, B and C are up first. Their disks are, byte for byte, those of a group that lost C's disk
in a power cut at the moment when B died. No rule among them can allow the one and refuse the other
([consensus-1](bugs/consensus-1.md)).

| option | verdict |
|---|---|
| wait for every node of the map | Their map is as old as they are. Not enough. |
| count a lost disk until every former member has deleted its copy | A weaker promise, which nobody could keep track of. |
| let a directory that has a leader vouch for its shards | Sound, if it confirms that it leads and every node has answered. It would leave only the directory to an operator, but a lost disk and an old one at once would then lose writes with nobody asked. Not built. |
| **assume one old disk, and wait if that and the lost ones could be a majority** | One lost disk of three takes an operator. |

A learner that is being filled is no lost disk if its own disk shows that it has been kept since the log took it in. So a power
cut in the middle of an ordinary repair or move seldom takes an operator.
A leader that was deposed unawares must not hide a loss, so it feeds no learner until the roster that names it is committed,
and the majority is counted in the committed roster as well as the latest, and in each that is one step from those.
An *old* disk can't be told from a good one, so two at once can lose writes unnoticed, until the two pasts meet. That is outside the promise.

## Forced recovery

An operator's command raises the placement's *epoch*, which is the high half of every term. A member that hears of it
retires. Then comes a level-up among the placement's nodes. A member of an older epoch that returns later can't use its
copy, since it may have committed what the group went on without. If so, it [keeps it for an operator](bugs/recovery-2.md). Until they hear of the new epoch, two old members that
were only cut off still serve each other: force only when they are really gone.

## What it costs

A power cut needs every member back, with a whole copy, or an operator. So does one member gone for good and a second restarting before
the first is replaced. And while a restarted member is a learner, the group needs both of the others.

A failover needs several writes to the disk, one after another: the candidate's term, the vote, the new term's first
entry. In the test cluster, with every disk operation slowed, writes resumed after a leader was killed in (median of 40 seeds):

| each operation | 1 ms | 100 ms | 350 ms | 700 ms | 1.5 s |
|---|---|---|---|---|---|
| writes waited | 11 ms | 0.4 s | 2.2 s | 5.3 s | 12.5 s |

That is the likely cause of the one benchmark run in which a shard was out of reach for over 5 s after a kill. Its nodes
shared a disk on which syncs were known to stall, and everything had slowed the second before the kill. It is not proved:
the logs were gone, and three repeats with the data in memory, on a machine as overloaded, showed nothing like it.

## How it is tested

`ReplicationTest` has a script for each case above. `RandomFaultsTest` puts one group on seven nodes through 60 faults
a seed: kills, power cuts, pauses, cuts, loss, slow, old and empty disks, moves and forced recoveries. It is denser in
changes of roster than the simulator, and found what the simulator's seeds had not. To run more of it:

```
mvn -q -Dquick -pl core -am test -Dtest=RandomFaultsTest -Dseeds=3000 -Dfrom=100000
```

Its checker was wrong twice about forced recovery. It filed an entry under the epoch of the member's roster, though a new
member applies entries before it has that epoch's roster. And it required all that a survivor had *applied* to be kept,
though a follower may apply what only the others have synced, and lose it in a power cut (seed 104824). It now requires
what the survivor had applied when its disk was last up to date.
