# Salvage: to accept a loss is to make a new cluster

**Decision.** A group goes on without a member only when its other members prove that they have every committed entry. No word of an operator's overrides that proof.
Where it fails, `driftwood salvage` freezes the nodes that are left, and founds a new cluster on them, in place.

## The problem

A forced recovery took one shard back in time while everything else ran on. So every layer had to survive that: replication compared forks, the map listed copies that were left
out, the directory reserved ranges of versions and ids for each epoch, and the client waited out older epochs. 111 files mentioned it, it bred 45 bugs, and three stayed open
([recovery-3](bugs/recovery-3.md), [tester-tools-16](bugs/tester-tools-16.md), [forced-twice-types](bugs/forced-twice-types.md)). All three came from two pasts sharing one cluster's id.
A [fourth](bugs/second-order-on-empty-nodes.md) showed that the members obeyed an order without checking it. That design is in the release at `8f28e373`.

## Going on with no loss

| option | verdict |
|---|---|
| keep the epoch for every recovery, and only refuse those with a loss | The directory would still need to be forced with no log, and with it the ranges of versions, ids and cycles. Not built. |
| **an excuse, given to one identity, in the same epoch** | It is the ordinary full-restart recovery, with the gone node as its one lost disk. It needs no coordinator, so the directory is a group like any other. Nothing is saved, so nothing can be obeyed twice. |
| prove it in the coordinator, as before | The coordinator's reports are a heartbeat old, and an order outlived them. The members now prove it from the very reports that they vote on, and the coordinator only repeats their verdict. |

Three things were not obvious.

- **A gone member stays in the configuration.** The first idea was to drop it in the recovery, as a forced one did. But five voters would then become three in one step. If two of those three
  later lost their disks, the two gone nodes could come back and make a majority with a laggard. So the recovery changes no voter, and the leader replaces the member afterwards, a step at a time.
  The one exception is two voters of which one is gone. A learner is promoted then, but only if a committed configuration names it, so that the gone node knows of it.
- **The last member needs a number.** With voters A and B, and B gone, A has everything. But if A goes on with C, and B comes back after A is lost, B's log says just the same of B.
  So the directory first logs a new epoch, and names A as its *heir*. The epoch's first configuration has two voters, of which the heir is one. So a whole log on the heir that ends in the epoch before
  proves that the new one has committed nothing, and any number of attempts are safe. That replaced the marks of epochs on disks, and the list of intact starts.
  The directory has nobody to log its own number. So a directory with one member left takes a salvage, which then reports no loss. That needs a directory of two, which is rare, and it used to be done online.
- **A doubted end proves nothing.** A power cut that tears a survivor's last write, beside a gone node or a lost disk, used to take `--accept-loss`, or a word with a warning. Now it takes a salvage.
  That is the price of this design. It was expected to be common in the simulator, whose power cuts tear on purpose, and came to 7 seeds in 500. A process that is only killed tears nothing.

`RandomFaultsTest` first expected two of five to be excusable always. Seed 76 showed that they are not: a restart makes the voters four, and two are a majority of the three that could follow.

## Salvage

| question | options | chosen |
|---|---|---|
| who drives it | a node, or the command | The command, with no state of its own. There may be no coordinator, and its code has no I/O, so the simulator runs the same class. |
| how a node changes its identity | swap its parts while it runs, or restart | A restart within the process. A frozen node then reports just what a later start will find, and founding needs no second way in. |
| two commands at once, or a late order | hope, or ballots | Ballots, as in Paxos. A freeze also names the cluster, or a late one would freeze the new cluster, whose ballots begin again. |
| a node that is lost after the plan was saved | finish without it, or plan again | Plan again, unless one that answers has switched. The frozen logs are untouched, so a second plan is sound. |
| a latecomer | wait for an operator, or act | It acts: it may be confirming writes that nobody will ever read. But only for a cluster that has opened. A node that had switched alone would otherwise make all the rest set their data aside. |
| where its data goes | the storage's quarantine, or a directory | A directory. That is a whole data directory of the old cluster, which can be restored from, and `rm -r` is the only command that deleting it needs. |
| the name in each node's settings | refuse to start until it is changed, or remember the former ones | Remember them. A node that restarts in the middle of a salvage can't know which its settings have by then. |

The first draft had its own way to start a group, from a configuration with one voter. Founding's plan does that for a restore too, so it was not built.

Two bugs were found by trying it. A latecomer that had set its data aside knew only its seeds, and those may all be latecomers too, so the news now comes with the addresses of the new
directory. And a local cluster would not start again, since its launcher checks each node for the former name.
An independent check found two more. The preview said that nothing else was lost, though a lost root frees all that it led to, on any shard. And the report at the end came from whichever
cluster the seeds were of, which is another if both sides of a cut have been salvaged.

## How it is tested

`SalvageTest` kills the command after each of its orders in turn, with and without a power cut, and then finishes it, or cancels it. It also runs rival commands, and lets the other past serve on.
`SalvageCommandTest` kills every real process between two nodes' switches. In the simulator's `lost-majority` scene, 30% of operators salvage a cluster that is under load, with random
interruptions and crashes. No write is really lost there, so no check is relaxed. Each rule above has a planted bug in `tools/bugs/scripted`.

At `78942a13`, 500 seeds of `./driftwood simulate --faults lost-majority` and 600 with every fault passed. They had 225 salvages and 433 interruptions. Only 8 of those salvages were for a torn last write.
