# Leaving protocol 9

**Decision.** This build speaks protocols 10 and 11. A founding replays a log of protocol 9 as it was written, and switches each shard to 10 before its first step. A cluster that is still on 9 is refused, and the refusal names two ways on. All that only sent 9 has gone, and all that reads or applies it stays.

## The problem

`VersionRange.from` refuses a map below the oldest spoken version, and restores and conversions began in the version of their data. So to raise `SPOKEN` alone threatened every backup of the first two releases of format 8, and every conversion.

We had expected the first map to be the obstacle. It was not: `FirstMap` already took the later of the data's version and the oldest spoken. What was wrong was the order. A leader is dormant until `SETTLE`, and logged the switch only then. So `DROP` was applied under 9, and did not skip generations (H9), while the map promised that it had.

Two more holes showed only on reading who checks the version:

- **The client never did.** It relied on the hello. A node of 0.1.0 speaks 9 and 10, so it welcomes this client even while its cluster keeps to 9, beside programs that can't read a tombstone. The client now does not join until the map says 10.
- **`OpenBackup` goes through no founding.** It now raises the map that it serves.

## Options for a stopped cluster on protocol 9

| | what became of it |
|---|---|
| Run 0.1.0, and its `finish-upgrade` | Chosen. It keeps the cluster's name and id, and needs no stop |
| `restore` from a copy of the directories | Chosen too, for those who lack 0.1.0. It is a founding, so it needed no code, but the cluster gets a new name |
| Let nodes start on 9, and have the coordinator raise it | Not built. Until the raise they would have to speak 9 to nodes of 0.1.0, which is the code that was to go |
| Raise a plan of protocol 9 that is found on a disk | Not built. Some nodes may have carried it out already, and two maps of one version would then differ |
| Raise a founding to 11 at once | Not built. To restore a backup is the way back from a finished upgrade, so 0.1.0 must be able to run the result |

The refusal at first came after the node had taken the seal off its directory. It put that back, but `cluster up` kills the other nodes as soon as one has failed, and three of four lost theirs. A copy of them then no longer counted as a clean stop, which is just what the refusal recommends. `StoredByReleasesTest` found it. A sealed directory is now checked before it is opened.

## `finish-upgrade` waits for the census

A shard reports protocol 9 in its heartbeat until `MigrantCensus` has ended, and the command already waited for every shard's report. A new field would have had to wait for protocol 11, and a coordinator of 0.1.0 would not have heeded it.

## Plans

A restore plan's title named only the disk format, though the plan has two maps, whose layout depends on the protocol. So the release of protocol 9 took a plan of 0.1.0 for its own. The titles of plans for restoring and for converting now end in the newest protocol, and so no other release takes them.

## What it showed in the tests

`ClusterMap`'s short constructor gives the oldest spoken version. So nearly all of the shard's and the client's unit tests had been running under protocol 9, and not under the one that new clusters used. They now run under 10. Four that fill a whole limit from one home or one move were true only of 9, and now ask for it.

`ClusterMembership` answered a replaced cluster's `Heartbeat` with the news of the salvage, but not its `SizedHeartbeat`, which is all that protocol 10 sends. It now answers both.
