# Rolling upgrades

**Decision.** One version of the protocol is in force for the whole cluster, and covers the wire, the logs and the checkpoints. The map names it, an operator raises it, and each shard switches at a record in its own log.
The steps are in `VersionRange`, and the rules for a change are in [CONTRIBUTING.md](../CONTRIBUTING.md#changing-a-format).

## The problem

A hello demanded equal versions, so each of the three releases so far stopped every node and program. A release can be left without a stop only if it already has the mechanism: the old side must accept a range,
report what it speaks, and refuse what it can't read. So this had to ship before there was any second version to use it on.

## Options

| | what became of it |
|---|---|
| Agree on a version for each connection, as TLS does | Not built. A frame does not stay on its connection: relays pass it on, and a `WRITE` goes into the log as it came, to members on other builds |
| Separate versions in force for the wire and the disk | Not built. For that same reason most changes would raise both |
| Raise the version as soon as every node can | Not built. The last node's restart would end the way back, just when the new release is first under full load |
| Put the version in every entry's header, beside the era | Not built. The header is filled when the entry is proposed, after its records were encoded, so it could mislabel them. A record also costs nothing for each entry |
| Let old programs go on after the finish | Not built. Nodes would need a program's version at every reply, also through relays. Instead the directory notes it when the program joins, and finishing waits for it |
| Have every node promise on its disk never to go back, and only then raise | Not built. It closes the race below, but needs a second phase, and a way to take promises back |

## The race that is left

The coordinator goes by heartbeats. A node may be restarted on the old build after its last one, and before the map is committed. It is then sent a map, a record or a checkpoint with a version that it doesn't know, and stops at it,
or its hello is refused. Either is a crash to its groups, and costs no answer. `UpgradeTest` plays that race. An old program that joins in that moment is cut off, as it would be if it came a moment later.

## How it is tested

There is no second version yet, so the tests make one that differs only in its number. That tests the mechanism, and can't show that a later change keeps to the rules.

- **The simulator.** In one seed of three that founds no other cluster, nodes start on either build throughout the storm, and the upgrade is finished in a second one. Of the first 150 seeds, 28 finished an upgrade, and a node went back 17 times.
  Four planted bugs, `tools/bugs/upgrade-*`, are caught. At first one was not, within 36 seeds: it needs a node to start twice, so now every such run sends one forward and back.
- **Real processes.** `RollingUpgradeTest` compiles `VersionRange` with its one line raised, and puts that class first on the path. So production code has no switch for it.

## A build's version

The launcher adds the commit and a checksum of the sources to the version in each jar's manifest, as in `0.1.0+f62643b9.1a2b3c4d`. A commit alone would give a changed tree its parent's version, and a checkout with no history none.
A Maven plugin that reads Git would have had both faults. Maven's own version stays `0.1.0`, so that programs' poms need no change.
