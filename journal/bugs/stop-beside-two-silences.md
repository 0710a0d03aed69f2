# stop-beside-two-silences: a node that stops while both partners are silent may count on the wrong one

**Status.** Open. No rule within the group can fix it.

**Found by** the design of R11. It is what the fix of [stop-beside-zone-and-long-pause](stop-beside-zone-and-long-pause.md) misses.

**How it showed.** Both other members of a group were silent throughout a graceful stop. The stopped node and one of them came back, and the group waited for the third.

**Cause.** The stopping member names the partner that it heard last as its one sponsor. That may be the one that stays away.

**Fix.** None. If either partner would do, each could go on with a successor, the second on a snapshot. The planted bugs `every-voter-sponsors` and `pledge-of-any-sponsor` show the loss.

**Why no rule will do.** A group is on A, B and C. B stops, and hears neither partner meanwhile. A snapshot is taken of its disk. A and C can't reach each other. A fix must let B go on with whichever of them it meets.

| | then | the right outcome |
|---|---|---|
| 1 | B starts, and meets only A | go on |
| 2 | B starts, and meets only C. They go on, and confirm a write. B is put back to the snapshot, and meets only A | wait: neither has that write |

A's memory and disk, and B's disk, are the same in both. The second has only one old disk, which must lose nothing. So B may go on with at most one of them, and its disk must say which before it knows who will return.

In a group of five, read two members for A, and the other two for C. If B comes back with an empty disk, it proves nothing, and the group waits with either.
A third party could tell the two apart, if it recorded B's first recovery. The directory could do that for a shard. But it has nobody to do it for itself, and on three nodes it is stuck in the same way.

**Tests.** `FarewellTest.aMemberThatStoppedUnheardGoesOnWithEitherPartner` is expected to fail.

**Cost.** None.
