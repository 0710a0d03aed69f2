# salvage-loses-migrated: a salvage lost an object with its birthplace, though its copy had survived

**Status.** Fixed, for moves that are made once protocol 10 is in force. [salvage-loses-unproven-migrant](salvage-loses-unproven-migrant.md) is what remains.

**Found by** an independent check.

**How it showed.** An object was migrated to the roots' shard, written, and given a root. The shard of its birth then lost all three nodes. The salvage did not name the roots' shard, yet the object threw `LostException` afterwards.

**Cause.** A reference names the birthplace, whose forwarder was the only record of where the object had gone. The copy did not know its own id.

**Fix.** Rule T7. A move's `SAVE` now carries the id. The destination records it beside the copy, but only with proof that the move was committed: the source's `UNPIN`, or a change to the copy, which no program can reach before the forwarder exists. So a copy that a called-off move has left never has an id. After a loss, a founding has two more phases. In `RELINK`, shards that have lost nothing send their ids to the birthplaces, which make forwarders in the very slots. Such a copy is the latest, since it would be a forwarder had it moved on, so it also replaces an older birthplace's body. In `RELINK_OLDER`, the shards that may have lost writes do the same, but displace no forwarder. A copy that is refused forgets its id, or the next salvage could take it for the latest.

Three other designs were thought through, and not built.

- **A record in the heap,** kept alive by the forwarder. It would need no change to checkpoints, but every count of objects would gain one for each migrant.
- **A count of moves,** to choose between two copies. It doubles the table, and the two phases give the same answer wherever a promise depends on it.
- **Relinking within `PRUNE`.** A forwarder that led through a lost shard could be freed before the copy's claim had come.

**Tests.** `RelinkingTest` and `AdoptionTest`. The simulator's `FoundingCheck` now fails if an object is lost with an emptied birthplace, or if a copy is used whose move the first cluster never committed.

**Cost.** Protocol 10: eight bytes in a `SAVE`, one message, two records, two phases, and 12 bytes of a checkpoint for each migrant. A member takes 8 KiB, off the Java heap, for each stretch of 1,024 slots that has had one. That is not counted against the shard's limit. Each arrival is summed once. A salvage makes one more pass over each shard. None of this was timed.
