# two-moves-one-zone: a leaving voter that was kept gave its zone a majority for a whole repair

**Status.** Fixed. The moment that [two-moves-one-host](two-moves-one-host.md) leaves confirms nothing, for zones and racks too (R13).

**Found by** an independent check of the fix of [restart-as-a-move-ends](restart-as-a-move-ends.md). No release has it in this form.

**How it showed.** A shard on A, B and C was moving from C to D, in C's zone. B was paused past the grace period, so E began to replace it, and the voters were A, C and D until E's copy ended.
With A killed, C and D confirmed about 100 writes, which went with their zone.

**Cause.** That fix keeps C until B is suspended. By then E is placed, and C is no longer surplus. The directory suspended such a voter only if it shared a host.

**Fix.** It now does so for racks and zones too, wherever the placement itself keeps them apart.

**Test.** `HostsTest.norDoesAMoveWithinAZoneOrARack`, which failed without the fix.

**Cost.** The shard has two voters until E's copy ends, as in any repair.
