# zone-dies-during-restart: a node that dies while another is restarting leaves their groups waiting for it

**Status.** Open.

**Found by** an independent check.

**How it showed.** One of three nodes was stopped gracefully. A second died 5 s later, and the first then started on its own disk. Every group waited for the dead node, or for `recover --gone`. If it died before the stop, all served. Nothing was lost.

**Cause.** There are two, from reading the code. A [farewell](../farewells.md) lapses once its group has had a leader for ten election timeouts, and its pledge with it. And the node that dies may be the stopped member's one sponsor.

**Fix.** None was built.

- If the sponsor is the one that dies, no rule within the group will do. The stopped member would have to go on with either partner, which [stop-beside-two-silences](stop-beside-two-silences.md) shows to lose a write to one old disk. To hand the sponsor's part on [did lose one](two-sponsors.md).
- If the sponsor lives, the farewell could last for as long as a committed configuration names its identity. That is left to try. The lapse is all that guards against a sponsor that an operator has wrongly declared gone, beside a snapshot of the stopped node, so that needs another guard first. `FarewellTest.aFarewellLapsesOnceTheGroupHasGoneOnWithoutItsMember` would have to go.

**Tests.** `FarewellTest.aMemberIsTrustedThoughAnotherDiedWhileItWasAway` is expected to fail.

**Cost.** None.

**On real processes** it was found again at `6d3f2db9`, as death-during-a-restart: one node was stopped gracefully, and another was killed five seconds later. [Resuming an identity](../resuming.md) would end it for a restart in place, and was not built.
