# Converting stored data

**Decision.** A node reads one format of the disk. `driftwood convert` brings a stopped cluster over. The earlier release's own jars replay each copy of a shard to its end, read-only and in
another process, and describe it in a form that is free of any layout. This build makes each shard anew from that description, and the nodes found a cluster on the results.

## The problem

What users stored with a release must open in every later one. Until now that meant replaying old entries in the node: each entry carried a flag for its version, and the heap, the barrier and
migration had branches for three versions that no release ever had. Two releases' data was simply refused. The next changes replace the heap's layout, the log's entries and the interpreter,
and no branch can carry that.

## Options

| | | |
|---|---|---|
| Keep the old interpreter in the tree, in a package of its own | not built | It is most of `core`, `raft` and `wire`, for each format. One slip in the copy replays a log to other references than programs were told |
| Read only checkpoints, and ask for a clean stop | not built | A clean stop writes no checkpoint, and a killed cluster or a backup could not be converted at all |
| Run the old cluster, and copy its objects through a client | not built | Ids and tickets would change, and a backup would need its machines |
| Convert each directory by itself, and let replication choose afterwards | not built | A checkpoint says that all of it is committed. A deposed leader's tail would then be state that no later leader may replace |
| **The release's jars replay, and a description crosses over** | built | It needs the release and a JDK at hand. In a clone, `convert` builds the release from the history |

The readers are Java sources that are compiled against the release when they are needed, in about a second. They are in the release's own package, so the compiler checks them against the very
classes that they read. Reflection alone would have needed no compiler, and would have been unreadable. To compile them in the build would have made the build need the history.

## What crosses over

Objects under their references, the highest generation of every free slot, channels as lists of messages, roots, and tickets with the life that they have left. No lock, before-image, outbox, move,
session or cycle does. Founding can settle those, but only in the current build's form of them, and the next design has no before-images. So the converter finishes them itself, from small lists
that each survey carries:

- An object in an outbox fills its blank, unless that has been filled.
- A prepared transaction commits if its home's outbox still has the decision, and otherwise aborts. A home forgets a commit only once the participant has applied it, so that is exact.
- A move whose copy has not been acknowledged leaves the object where it is, and the copy is garbage. A second move's shortcut is applied.
- A message whose take is in a recorded reply goes back to the head of its channel, as a repeat.

The last had three surprises.

1. **The last take of every consumer is in such a reply,** for as long as it writes nothing more to that shard, and even after it has closed, until the next cycle fences it. To put them all back would
   repeat a message for each consumer of a cluster that was stopped by the book. So only programs that the directory still lists count. The message also stays in the heap while its reply can be on its
   way, so one that has been freed has arrived.
2. **A reply does not name its channel.** The request does, and is noted as the log is replayed.
3. **That request may be behind the checkpoint.** The simulator met this in about one seed in four, since it pauses a taker on purpose. The message is then
   kept under a root, which `convert` prints. To take a shard's only channel for the one [was wrong](bugs/convert-makes-object-a-message.md).

A message that an expired program's successor had yet to ask about is not put back. The shard can't tell it from one that was delivered weeks ago, and the release also lost it if that client ended.

## Many machines

A survey is a few kilobytes, and so is the plan, unless outboxes were full. Only those travel. Each shard is built on [every member that has the chosen state](bugs/disk-lost-in-conversion.md), and replication copies it to the others.

My first thought was that every node should derive the same plan from the surveys, with a seeded generator, which saves a step. But two nodes with different sets of surveys would silently found
two clusters, and converting the same data twice would give two clusters one id. So the plan is drawn once.

A survey must stay true until the switch. A file whose stamp is that of no format makes the nodes of every release refuse the directory, with no change to those releases. The same guard covers the
switch, which is many renames, since a data directory may be a mount point and can't be renamed itself.

Going back was first a line of shell in the manual, which deleted the files that were in place and moved the old ones there. An independent reading found that to run it twice deleted the only copy.
It is now `convert undo`, which only renames, and is tested with an interruption at every step.

A refused start used to rewrite the directory's seal, and renamed the seal of a copy. So the format is now checked before the directory is opened at all.

## Choosing a copy

It is the full-restart recovery's rule: the latest log, with all its entries. It refuses if some node knows of a later commit, if two pasts show, or if the nodes without a whole copy could be a
majority of any configuration that may have been in force. Beside such a node, a copy whose end is in doubt counts as missing too. I had left that out, and an independent reading found it.
It is stricter than the release about a learner that is being filled, and then says to let the release finish first. Unlike the release, it takes
the operator's word that no disk is old beside one that is being refilled.

## Testing

`ConvertTest` has the real release write under load, with maps, indexes, a list, messages, tickets, moves and transactions in flight. One program's source runs on both builds.

This build's simulator can't write the old format, and a reader for the current format would have tested nothing that ships. So `SimulatedConversionTest` runs **the release's own simulator**, cuts all power in
mid-storm, and saves the disks. The release then starts on those and is asked, through its client, for everything that the roots lead to. The converted cluster must give the same answers, after interruptions of the
conversion, power cuts during the founding, and two cycles. It catches three planted bugs: replaying only to the commit index, aborting a committed transaction, and dropping a taken message.

At first the power was cut when any transaction was open, and 12 seeds met one committed decision in flight. Waiting for a lock and a delivery together made that 11.

No seed so far has stopped in the middle of a second move's shortcut, so that rule is untested. To miss one would only leave a longer chain of forwarders.

**Time.** One run, on 5 cores of a busy machine: three nodes with 16 million objects (1.1 GiB) were converted in 27 s, and were well 17 s after they started. Directories and shards are taken one at a time, and each
chosen copy is replayed twice. Nothing has been tuned.

## Formats 3 and 2

Format 3 differs from 7 in a dozen small methods. Its maps remember only the shape of a key that is a record or an enum, and not its names, so a map now opens on that shorter word too.

Format 2 has [an entry of its own](format-2.md).

## Directories from two stops

Formats 2 and 3 have no seal. `CopyChoice` refuses a shard that has one new copy and two old ones, but shards that share no node can each be sound. The same rule on the directory's log adds only the mixtures that split the
directory's members that way. The numbers of cycles say more: at any one moment, each shard's latest lies between the directory's last full cycle and the last that it began. `OneStop` checks both.
It says nothing of a shard that has had no cycle, or a forced recovery, nor of two stops with no cycle between them.

It was tried once on six real nodes of `1c855ed`, which form two trios, and a directory of five. With the first trio from an earlier stop, the directory's log refused it. With the second, that rule passed, and only the cycles told.

A third rule needs no cycle. Each survey says how many slots its shard has ever used, and the highest slot of each other shard that it points to. A reference past a shard's end was made after that shard's copy.
That tells a mixture if the older shard has grown since, and one of the newer shards points to the growth. It misses one in which only fields changed, or freed slots were used again.
To compare every reference's generation would tell more, but all the references would then pass between machines. Times of modification were not used, since a copy need not keep them.
It was tried once on six real nodes of `1c855ed`, with the other rules taken out. It refused each of the two mixtures of their trios, and passed the directories of one stop.
