# tester-tools-16: a shard that was forced twice into the same epoch gave one reference to two objects

**Status.** Fixed, by removing its cause. No shard is forced on within a cluster any more. Two sites that each accept a loss [make two clusters](../salvage.md),
with different ids and secrets, and nothing of one can reach the other (`SalvageTest`).
Within one line of clusters, each loss begins a new era, which every node knows from the cluster's first map ([founding](../founding.md)). So nothing is drawn any more.
The tests are `AfterALossTest.noReferenceIsGivenTwiceHoweverOftenAShardGoesBack`, `FoundingPlanTest`, and the simulator's foundings, which catch the planted bug `founding-same-era`.

What follows describes the design before that.

**Found by** a tester, on real processes.

**How it showed.** Two sites were down in turn. At each the directory was forced, and then a shard, both times into epoch 1. Each made an object, and both were `2:0:1048577`.
The operator kept the later past. A field on a healthy shard, which pointed to the first object, then led to the second.

**Cause.** A forced directory may not know of an earlier order, and an epoch's generations began at a fixed number. It is [recovery-5](recovery-5.md) for shards.
So did the numbers of its migrations, and a destination answers a number that it has seen with the copy that it made then.

**Fix.** The leader that begins an epoch draws where its generations and its moves' numbers begin, among 524,288 places, and logs that first (`EPOCH_START`, H2).
No slot's generation ever falls, so H1 and H6 hold as they did.

**What chance remains.** A given reference of the past that was left out names an object of the other, at a given time, with a chance of about 1 in 524,288.
That it ever does is more likely where slots are used again: about (m + n) in 524,288, if its slot's count rose by m in the one past and by n in the other, and H6 can raise a count by more than one.
All slots have the same start, so it is one draw and not one for each. Two sides that hear nothing of each other could be sure only by sharing out a reference's 20 bits beforehand, and there are more possible sides than that allows.

**Why nothing closes it.** The forced shard picks its start from what it knows: its members, its log, a clock. That can be more things than there are starts, so two of them give the same one, and
nothing keeps those two from being the two pasts, since a clock may say anything and new nodes get the same ids in both. Only the stale references themselves could tell, as objects do
[for types](forced-twice-types.md). But a type can wait to be declared, and this is every allocation. The shard would refuse them all until every other shard had been scanned for
references to it, and so for as long as any was down, which is when shards are forced. That breaks promise 6. This was argued, and not built. An independent reading agreed. It saw one way to narrow the chance, also not built:
`recover` could ask the nodes that are up for the highest epoch in their references, and go above it.

**Eviction.** The second order evicts nobody if its logs show no loss, and that stays. Its directory does not know the programs of the other, so it could not name them. One that has seen the other past is expired by the shard itself (F7).

**Tests.** Two cases of `ForcedTwiceTest` fail without the fix, and `whateverTheyDraw` is expected to fail. On real processes the field now reports "freed". An earlier run gave two different references, and then never got to that read: another cluster had taken the port of a stopped node.

**Cost.** A record in a shard's log and four bytes in its checkpoint, within disk version 6. After a forced recovery a slot may be retired after 524,288 objects, and not a million.
If a shard serves on in an epoch that it was forced into twice, and drew the lower start, the shards that heard from its other past refuse its migrations, as if they were full, until it is forced again. The objects stay where they are.
