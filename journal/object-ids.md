# An id that includes its cluster

**Decision.** `ObjectId` is a reference and the id of a cluster. The map says which cluster the ids of each era name. A salvage keeps that list, and a restore replaces it. Only a restored
cluster refuses a bare reference (H11).

## The problem

Two clusters that go on from one backup can't agree on who gives out which of the 64 bits. To skip generations made a repeat unlikely, and [not impossible](bugs/restore-repeats-busy-ids.md).
All options below were weighed by reading. Only the chosen ones were built.

## Which cluster an id names

| option | verdict |
|---|---|
| The one that is asked | A salvage changes the cluster's id, so it would void every stored id, though its era already keeps them safe |
| The same, and take those of every former cluster | One object would have several ids, which are not equal |
| One id for the data, which only a restore changes | If both sides of a cut are salvaged, both begin the same era, and give out the same references under it |
| **The cluster in which the reference's era began, or the latest restore** | **Chosen.** It never changes for an object, and the two sides differ. The list has 16 entries at most |

A restored cluster refuses even the old ids of objects that the backup has. It can't tell those from later ones without keeping every word's generation as of the backup, for ever.

## Who refuses a bare one

| the cluster | | because |
|---|---|---|
| salvaged | takes it | A loss begins an era, and without one nothing was given out that it lacks |
| converted | takes it | The former cluster was stopped and does not go on, and the manual promises that objects keep their ids |
| an `OpenBackup` | as its source | It makes no object. A later id does not exist in it, which is true |
| restored, from a backup or from stopped directories | refuses | |
| restored and then salvaged | refuses | Its old references are as ambiguous as before |

A restore of a protocol 10 backup stays on protocol 10, so that old programs can join, and so needs a mark that protocol 10 can carry. To hide one in the cluster's random id was considered, but
an old id could have it by chance. The map already had `hasFormer`, which every founding set so that added shards skip generations. Only a restore needs that, so now only a restore sets it.

`d0293a16` set it for a salvage too. There a loss shows that the latest founding was a salvage, and the cluster takes bare ids. With no loss it is taken for restored. That is wrong for a salvage
that lost nothing, but a refusal says how to go on, and a wrong answer does not. Its conversions, and its restores of protocol 9 backups, set nothing, and can't be told apart. They take bare ids.

Protocol 10 can't carry the list either. So a salvage that stays on it refuses the `ObjectId`s from before, which is safe.

Two salvages with no loss, of two copies of one cluster's directories, would share ids. That is to start nodes on old copies, which [nothing can see](bugs/whole-cluster-snapshot.md).
