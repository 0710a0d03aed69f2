# free-slots: a heap that once held very many small objects held less with the advised disk

**Status.** Fixed.

**Found by** review of the documents. It is what was left of [storage-2](storage-2.md).

**How it showed.** After each shard had been filled with empty objects and emptied, 289 objects of 2 KB fitted where 502 had. The refusal was clear,
and nothing was lost. The manual promised that three times `memory` is enough.

**Cause.** A checkpoint kept eight bytes for each free slot, for the generation that stops an old reference from naming a new object. Slots are never
given back.

**Fix.** Rule H6. The free slots among each 64 share the highest of their generations, and take 16 bytes of a checkpoint together, which is a 32nd of what
they took. Giving back the table's end was not chosen, since one survivor there would undo it.

A free slot's generation only rises, so no reference repeats. A member that has loaded a checkpoint differs from the others only in generations that are not the
highest of their word, and every member raises those before it uses one. The word that the cursor is in is written exactly. So a word's highest generation rises by
at most one each time that the cursor comes, unless the cursor stays on one slot, as it could before.

**Tests.** `StuckDisksTest.andThenHoldsAsMuchAsItDidBefore`. `FreeSlotsTest` has scattered survivors, retired slots, and members that load a checkpoint which was
written under changes. `OldEntriesTest` replays a log of version 5. `ShardFuzzTest`'s model has the rule.

**Cost.** Format: disk version 6 and wire version 7. Older entries give the references that they gave. A slot that is seldom free ages as fast as its busiest neighbour. A quarter of a
byte is left for each slot, or a 64th of what the smallest objects took. So dozens of shards that have each had all of one node's memory in such objects could still crowd its disk.
Free slots still take eight bytes of memory each. Speed was not measured.
