# Read errors, and keeping copies

**Decision.** Storage retries a read that fails, for as long as it is wanted, and tells its callers only of bad checksums.
A copy that is damaged or fenced is set aside: its member starts empty, and its files are kept out of reuse until there is a
replacement on disk (R8, S6, S7).

## The problem

A reader had one way to fail, with a string that said why. "Too many open files" and "corrupt at byte 4156" both reached the
member as *damage*, and a damaged member wiped itself, to be filled again by the others. That is sound if damage is rare and
strikes disks independently. I/O errors are neither: a limit on descriptors, or a network disk that stalls, strikes all nodes at once.

With `prlimit` on real processes at 1c855ed:

| fault | result |
|---|---|
| `open` fails for 2 s on three nodes as they start | every copy of every shard is deleted |
| `open` fails for 4 s on two nodes while the third catches up | after a forced recovery, confirmed counters go from 310 back to 10 |

## Why the simulator and an hour of torture missed it

- **Neither had the fault.** The simulated disk could fail writes, fill, tear and rot, but a read of a file that existed always succeeded. Torture
  filled, emptied and damaged disks, and never made a read fail. Both lists of faults were drawn from the design's own table of what happens when,
  so they shared its blind spot. The interface did say that a read could fail, and nothing ever made it.
- **Both keep within the promise** of one lost disk at a time. Had they failed reads on one node, the needless wipe would have been
  repaired and every check would have passed. They judged what clients saw, and never whether a deletion was justified.
- **A healthy cluster hardly reads.** The latest 16 MB are in memory, so the fault matters only together with a restart or a laggard.

So the simulator's `read-errors` strikes most nodes at once, mostly together with a crash or a power cut, and sometimes during recovery itself.
And `CopyWatch` checks the rule rather than its consequences: each copy that is put out of use needs a cause, and each that is destroyed
needs a replacement. It catches a wipe on a single node.

## Everything that deletes

| where | before | now |
|---|---|---|
| a read fails while running | wiped the copy | retried every 100 ms, and shown in status |
| a read or listing fails at start-up | the node exited, but a file that could not be examined was left out of the list, and so was lost | retried for 20 s, then it exits with nothing changed |
| a read stops short of the file's end | filled with zeros, which look like damage or the end of the log | an I/O error |
| a bad checksum while running | wiped the copy | set aside, with a tombstone of what it knew to be committed |
| a bad checksum or missing file at start-up | dropped the group, and reused its files | all the node's files are kept, since a damaged log may not say which are whose |
| a member of an older epoch is called on | wiped the copy | set aside |
| a removed member | deleted once the removal was committed. One that had restarted was dropped before its successor had anything | waits until the group has all its voters, each with a copy |
| seeds with no map and no log | formed a new cluster | not if a group's copy is set aside |
| installing a leader's checkpoint; adopting one's own; trimming | only after the new file and its record are durable | the same |
| truncating a log | only uncommitted entries, by Raft's rule | the same |
| the node's record of its cluster | two files, the worse written first | the same |
| a shard that was given up before it opened | deleted; it never held an object | the same |

## Options for a damaged copy

None but the last was built.

| option | verdict |
|---|---|
| stop the node, and wait for an operator | Safe, but one flipped bit would take all the node's other shards down. |
| leave the copy in place until a checkpoint replaces it in one step | The checkpoint may be far older than the copy, so it is no replacement yet. And the copy would keep the shared log from being trimmed, until the disk was full. |
| rename the files | Segments are shared with groups that still use them. |
| **list the files in the log, and keep them out of the pools** | One record, in the same log as the reset and before it. The log is trimmed as usual. The kept files are an old disk, which R4 already makes safe to start on. |

**When is it replaced?** The first idea was: once an entry of the leader's own term is committed here. But the old copy may have had later
entries of that same term. A member that sets a copy aside has a new identity, and the roster that names it comes after all that the old copy
could have held. So the test is that this roster is committed in the member's own log.

For a removed member the first draft waited for the group to be settled, with every voter caught up. An existing script failed: one unrelated
member that was cut off kept a needless copy for as long. It now asks for a full set of voters that have each acknowledged this leader.

## What it does not do

- A kept copy is not taken back into use by itself. An operator can ([raft/README.md](../raft/README.md#a-copy-that-was-set-aside)).
- Damage to the very last batch of the log, or the loss of its newest file, looks like a crash, and nothing is kept for it. It counts as the one old disk.
- A sector that never reads is retried for ever, and holds up that node's other reads of its log. The node hands over, and after the grace period its
  members are made again elsewhere, if there is a node for them.

## How it is tested

`ReadErrorsTest` uses real processes, and `KeepingCopiesTest` and `QuarantineTest` are scripts. Three planted bugs were caught by the simulator:
`read-error-is-damage` at seed 32, `set-aside-copy-not-kept` at 27 and `deleted-before-replaced` at 547.
