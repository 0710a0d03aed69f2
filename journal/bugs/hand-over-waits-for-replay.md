# hand-over-waits-for-replay: a leader that was still replaying its log could not hand over

**Status.** Fixed.

**Found by** the simulator, in seed 9000512 at `7ba4ce9a`. Seed 7015456 at `c0f53b60` shows it too.

**How it showed.** After a power cut, the member with the latest log recovered its shard, and logged "hands over to node 4" about once a second. The shard served nobody for 49 s. Then that member logged "leads", and handed over within a second.

**Cause.** A leader asks its successor to campaign only once it has applied its whole log, so that the programs have their replies first. A leader that has yet to serve owes no replies, but waited all the same.

**Wrong guess.** The seed was first taken for a slow replay and no more, and three ways of excusing that were tried before the repeated line was noticed.

**Fix.** Such a leader waits only until its log is committed. Whom it hands over to, and when it wants to, are unchanged.

**What is left.** A member counts as ready with up to 2 MiB still to apply, and the preferred member keeps the lead while it replays. Both take little time at production's sizes. See [the review](../reviewing-the-checks.md#slow-replays).

**Test.** `HandOverTest.aLeaderThatHasYetToApplyItsLogHandsOverWithoutDoingSo`, in `raft`. It was not shown on real processes.

**Cost.** None.
