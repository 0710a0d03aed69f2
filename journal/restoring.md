# Restoring a backup

**Decision.** A restore is a command, which checks a whole backup offline and writes the directories of a new cluster: a new name, id and secret. A backup is
still a plain copy of every stopped node's directory.

What the command writes has since become the plan of a [founding](founding.md). Its checks of the backup are as they are described here.

## The problem

A cluster that goes back in time gives out its terms, indexes, map versions, node and program ids, and generations again. Any node, disk or
program from the time that was undone then passes for one of its own ([operations-1](bugs/operations-1.md), [operations-2](bugs/operations-2.md)). Skipping ahead in each
of those would need to know how far that time went. etcd's restore makes a new cluster for the same reason.

## What was chosen

- **Only each node's record is rewritten.** The id there ends every frame between nodes, and the secret makes programs' keys, so both hold from the first frame.
  The directory's log still has the old ones. Its first coordinator commits the new, which also expires the backup's programs.
- **The id keeps its lowest 21 bits,** and a ticket is checked by those. At first it was all new, and torture found that a ticket which a program had kept in the
  heap could not be redeemed after a restore.
- **The name changes too.** A node with an empty disk has only the name to go by, and a node that was left over would otherwise give it the old map.
- **One command sees all the directories,** since only that can show that one is missing or from another time. It costs a second copy of the backup, in one place.
- **A mixed backup is found by incarnations.** Each node keeps a list of its own starts, and each log names its members' incarnations. A directory that does not
  know of a start that another names was copied before that other stopped. This also finds a backup that was taken one node at a time, and does not mind a
  stop in the middle of an election or a move. A member can also take a new identity while its process runs, for which the outside check saw a sound
  backup refused. So such an identity keeps 24 bits of its process's, and those are what is compared. Nodes that share no group are compared by what each has
  [witnessed](bugs/tester-tools-1.md) of the other's groups.
- **A node that stops lists its files** (`Seal`). That shows that a copy is not of a running node, and whether files have been lost or added since.

## Copying directories back by hand

It was once the documented way, and operators will do it. The seal names its own inode and time of birth, so a node can tell that it is on a copy. One such node must
go on by itself, as any old disk does. So it waits only until it hears from a majority of the directory's members, and answers nobody meanwhile (`CopyGate`). If all are
copies, nobody hears anybody.

The directory can be running while all of one shard's members are copies ([tester-manual-1](bugs/tester-manual-1.md)). So a node that is let in marks each of its logs as an old copy,
and forgets that its disk is one only when those marks are durable. A mark lasts until a leader has caught that log up. A recovery counts marked logs among the lost, except that
a minority of them alone needs no operator's word: they are the old disk that R4 allows for.

## Limits

- A snapshot of a volume keeps its inodes, and a killed node leaves no seal. Nodes that are started on such copies can't tell. Others can, if any is left
  ([snapshots-of-a-group](bugs/snapshots-of-a-group.md)). If none is, [nothing can](bugs/whole-cluster-snapshot.md).
- If the directory has moved, and most of its members have joined since the backup and still run, they let the copies in. Groups that are mostly copies then wait for an operator.
- What one restore has written can be deployed twice, which is the same as copying a backup back.
- A file system that renumbers its inodes when it is mounted makes every node that stopped cleanly look like a copy. After a full stop, each then needs its `copied` removed. Two that are stopped together need `stopped` removed before they start.
- A node's list has its last 500 starts.
