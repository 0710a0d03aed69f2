# stop-beside-two-silences: a node that stops while both partners are silent may count on the wrong one

**Status.** Open.

**Found by** the design of R11. It is what the fix of [stop-beside-zone-and-long-pause](stop-beside-zone-and-long-pause.md) misses.

**How it showed.** Both other members of a group were silent throughout a graceful stop. The stopped node and one of them came back, and the group waited for the third.

**Cause.** The stopping member names the partner that it heard last as its one sponsor. That may be the one that stays away.

**Fix.** None. If either partner would do, each could go on with a successor, the second on a snapshot. The planted bugs `every-voter-sponsors` and `pledge-of-any-sponsor` show the loss.

**Tests.** `FarewellTest.aMemberThatStoppedUnheardGoesOnWithEitherPartner` is expected to fail.

**Cost.** None.
