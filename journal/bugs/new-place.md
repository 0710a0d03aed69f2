# new-place: a shard that had just opened was called a mistake in the program

**Status.** Fixed.

**Found by** a tester's lead, and then by reading.

**How it showed.** `Place.onShard` for a shard that had just opened, or `Place.onNode` for a node that had just joined, threw `BadArgumentException`, which a program must not retry.
A transaction or a migration threw it at once, and so did a transaction that put an object `near` one of such a shard. A plain call threw it after a second, if the
newer map had not come or the shard was listed and not yet open. So did `onNode(ref.homeNode())`, where that is 0 for a shard that the program has yet to hear of. Nothing took effect.

**Cause.** The client took its map for proof that a place does not exist, if the directory had confirmed that map in the last two seconds. A word from before a call says nothing of what there is by then (R7).

**Fix.** Every call for a place that the map lacks asks for a newer map, and waits for it. It is a mistake only if a renewal names the program's own map as the latest, a second or more after the call began.
Otherwise it is refused, after 2.5 s at most. A shard that is listed but not open, and node 0, are always refused.

A renewal's answer does not say which renewal it is for. So one that is over a second on its way, or comes from a deposed coordinator, can still bring the wrong exception, if in that second no node has given the newer map.
To rule that out would take a change of the wire's format, or calling no place a mistake.

**Tests.** `NewPlacesTest`: 15 of its 20 cases fail without the fix.

**Cost.** A place that really does not exist is reported after 1 to 1.6 s. That took a second for a plain call, and no time for the others. `Place.onNode(0)` is now a refusal.
