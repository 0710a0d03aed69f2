# third-host-not-used: a shard kept two members on one host, though a third host could hold one

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Three nodes on two hosts held three shards of 40 MB. A node joined on a third host with 260 MB of disk, and one shard never moved to it. The last release spread all three.

**Cause.** The fix of [rebuild-stuck-on-full-node](rebuild-stuck-on-full-node.md) let the planner fill only two fifths of a disk, which is stricter than a node's own rule. Only a plain repair could go beyond that. Spreading members apart, repairing a lost zone and relieving a node with too little memory could not.

**Fix.** All of these choose among `PlacementPlanner.candidates`, which prefers a disk that is sure to hold the member but does not insist on one. Those three leave out a node that is sure to refuse, or a member would be sent there and called back in every grace period. That can still happen to a disk that is only just too small. Nothing is copied then, and the old member goes on voting.

**Tests.** `TightDiskPlacementTest`, which has a case for each of the three.

**Cost.** A node may again hold more than two fifths of its disk, and `status` warns of it. Moves that only even out the load still keep within that.
