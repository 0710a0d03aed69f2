# operations-5: forcing the directory made nodes delete whole shards

**Status.** Fixed.

**Found by** review.

**How it showed.** A node was away while the cluster grew, and was then the only survivor of the directory to be up. `recover 0 --force`
said "No object is lost". The other nodes started, and each deleted its copies of the newer shards.

**Cause.** The forced map was made from an old one, and skipped 400 shard ids. A node took every unlisted shard below the highest id for one
that had been given up before it opened.

**Fix.** The map says which ids lost maps may have given out (`LostShards`), and a node deletes none of those, nor any copy that has had an
object. The coordinator lists such a shard again from its members' reports, and restores a lost epoch in the same way (`StrayShards`).
Unless the directory can be shown to have lost nothing, no cycle runs and no shard is added until `recover --all-started --force`. A node
with data keeps its id across a restart while a map lacks it. Three leads went with it: cycle numbers pass any that a shard has seen; a
shard that was forced on leaves its cycle before it answers a poll; and a shard that was opening stays so if no entry was lost. See
[forced-maps.md](../forced-maps.md).

**Tests.** `ForcedDirectoryTest`, and `RacesTest.g7AShardThatWasForcedOn...`. `OperationsTest.groupsWhoseMajorityCameBackEmptyCanBeForcedOn`
now expects the wait, and ends it. So does `MaintenanceTest`. On real nodes, the script that found it showed the bug on the old build, and
passed three times on the new one.

**Cost.** Availability: after a forced directory that may have lost entries, garbage that spans shards stays until an operator speaks.
Formats: the map has five more bytes, and the directory has a new record, `SKIP_CYCLES`.
