# loser-in-turn-starves: a transaction that loses in its turn goes on losing

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Eight programs took turns at a counter, with bodies of 120 ms. One plain add made the holder of the turn lose. It then lost dozens of attempts in a row, and was refused, while the others went on committing.

**Cause.** `Committer` withdraws the claim along with the commit, before its outcome is known, which wakes the next in line. The loser claims again with its old timestamp, and is told that it is first. Both now have the turn. The woken one began earlier, and wins, and the loser's next withdrawal wakes another.

**Fix.** A transaction hands its turn on early only once (`Contender.decisionSent`). If it loses then, it keeps its claim until it has committed, so it can lose only once more to the one that it woke.
The first attempt never withdrew before the outcome. That ended the starving too, but programs that took turns at a counter did 101 commits to one program's 155, and `HandOverTest` failed.
To have the shard withdraw a claim only if the commit succeeds would need a new request, and was not tried.

**Tests.** `TakingTurnsTest.soDoesOneThatLosesItsTurnToAPlainAdd`. Without the fix, one of its transactions made 32 attempts.

**Cost.** The turn of a transaction that has already lost one is longer by a commit's round trip.
