# whole-cluster-snapshot: a cluster whose disks have all gone back in time goes on unnoticed

**Status.** Open, and narrowed to nodes that have lost their [anchors](../anchors.md), as by a reboot or a move to another machine or container, or have run on release 0.1.0, which keeps none. No cluster can tell in every case, as the arguments below show. Gaps 1 to 5 remain, and gap 6 closed when forced recoveries went ([salvage](../salvage.md)).
For a time this was called an assumption, and its tests were deleted. They are back, since confirmed writes are lost.

**Found by** review.

**How it showed.** Every node is started on a snapshot of its volume, without `driftwood restore`. All that was confirmed since is gone, and status says that all is well.

**Cause.** The disks are byte for byte those of a power cut at the moment of the snapshots.

**Fix.** Whatever is left of the undone time is used. A later node or disk [stops the group](snapshots-of-a-group.md), and a program that was left running
[is expired](running-program-snapshot.md). Four gaps in that have been closed: [forgotten-recoveries](forgotten-recoveries.md), [founded-twice](founded-twice.md),
[excused-past](excused-past.md) and [undone-map](undone-map.md). Six more are below.

**Tests.** Each of gaps 1 to 5 names a test that is expected to fail, in which no machine has an anchor. `AnchorTest` has the same without the reboot, and passes. That of gap 6 passes.

**Cost.** None.

## What is left, and why

Each argument gives two histories that look the same to whoever must decide. In the first it has to go on, so it goes on in the second too.

### 1. Nothing of the undone time is left

- First: the power fails at noon, and every node starts again at one.
- Second: snapshots are taken at noon, the cluster confirms writes, and at one every node starts on its snapshot.

The disks, the clocks and all the messages are the same, if the machines have rebooted. The first must need no operator. Only something outside the cluster could tell, and it depends on no such thing. A program's
word won't do to stop it: a program may lie, and could then stop any cluster.

`SnapshotsTest.aClusterWhoseDisksHaveAllGoneBackSaysSo`.

### 2. A group serves before it hears from a node that knows better

- First: a shard's three nodes lose power and start again, while the directory is down or slow.
- Second: the same, but they start on snapshots, which the directory could tell.

The three see the same until the directory speaks. In the first they must serve without it (R7, and promise 6: calls to other shards go on). So they [wait 2 s](hasty-recovery.md) for it,
and no longer. The directory itself, if its members have gone back and other nodes have not, may serve until the next heartbeat.

`SnapshotsTest.aShardThatHasGoneBackDoesNotServeWhileTheDirectoryIsDown`.

### 3. A step back of about a second

- First: the power fails everywhere at noon.
- Second: a shard confirms one more write, the power fails before any other node has saved word of that, and the shard's nodes start on snapshots of noon.

Every disk is the same, so this is gap 1. To rule it out, no write could be confirmed until a node outside its shard had saved word of it. Then a shard would stop with nodes
that are not its own (R7), and a cluster of three has no such node.

`SnapshotsTest.aShardThatHasGoneBackByAMomentStops`.

### 4. A shard serves a program while the groups that could tell are out of its reach

- First: after a power cut, a running program reaches shard S, but not group G, which it has used.
- Second: the same after snapshots, which undid something that it saw on G, and nothing that it saw on S.

S and the program see the same until G speaks. In the first, calls to S must go on within their deadline (promise 6). So the roll call waits 2 s for G, and no longer.

`ProgramAsWitnessTest.aShardDoesNotServeItWhileTheOnlyGroupThatCouldTellIsOutOfReach`.

### 5. A hundred more full restarts

- First: a disk comes back that is only old, or a program that has only been away.
- Second: it is of an undone time.

To tell which, the group must remember the recovery that its log had at that index, and any index may be asked about. So its memory would have to grow with every full restart, and
every configuration repeats it. Nodes that kept crashing would make that too large for an entry, and the group could never recover. So there is a bound, and beyond it the two look the same.
The first must catch up by itself, or keep its lease. The bound is a choice, and was three.

**The attempt.** A full lineage was made to take any index that it has forgotten for one of another past. That closes the gap, and breaks promises with no snapshot at all:

| after 101 power cuts | before | with the change | promise |
|---|---|---|---|
| a disk of an undone time comes back | it is overwritten | the group stops, and keeps it | |
| one disk that is only old comes back (`LineageTest.oneThatIsOnlyOldCatchesUp`) | it catches up | all three members stop with `TWO PASTS`, until an operator comes | an old disk catches up by itself, and programs see nothing |
| a program that was cut off meanwhile comes back, within its lease | it goes on | it is expired, and loses all that it holds | a program expires only when its lease has run out |

Those two are among the faults that are allowed, and the gap is not. So the change stays out. No summary of a fixed size does better: each restart draws a mark, any of which may be the
first after the snapshots, so to tell them all takes room for them all. A filter of the forgotten marks would only move the bound.

`LineageTest.howeverManyPowerCutsFollow`.

### 6. A program whose lease is "never" saw a forced recovery that was undone

It is refused until it is restarted. It gets no wrong answer.

- First: a group was forced on without members that were only cut off, and the program now reaches only those. The true side still holds its objects for it.
- Second: snapshots undid the recovery, and the program reaches the same members, in the same old epoch.

It hears the same for as long as the cut lasts. In the first it must not expire, since its lease is exact, and it goes on when the cut heals. If it gave up there, the true side
would also wait for it for ever, and no full cycle would end. With any other lease it [expires when that is over](tester-witness-2.md).

`ProgramAsWitnessTest.oneThatSawARecoveryWhichWasUndoneExpiresThoughItsLeaseIsNever`.
