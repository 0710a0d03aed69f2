# open-read-verdict: The simulator took what an open read held for garbage

**Status.** Fixed.

**Found by** The simulator, in CI: seed 63 at `8b296b46`.

**How it showed.** "garbage outlived three complete cycles: 2:40:2", 0.6 s after a shard had got its majority back.

**Cause.** The check was wrong, not the collector. A read of a path had come to the head, the list and the first leg of a plan, and waited
for the last leg, which was not yet delivered to the shard that had been down. The plan was taken off its shelf meanwhile. So the read
rightly held it, and returned it 160 ms after the verdict. The check already forgave what a reply later brought, but only if it came before
the third cycle ended, and those three took 0.33 s.

**Fix.** If reads of paths are open at the third cycle, the verdict waits for those reads. An object that a reply leads to by then was not
garbage, by the same rule as before. Any other fails the seed, even if it has been freed since. Nothing is excused on the ground that a read might have held
it.

**Tests.** Seed 63 at the commit that adds this file fails with the old check and passes with the new. Checked independently: with
two leaks planted in the sweep, both checks failed as many seeds, 29 of 40 and 65 of 120.

**Cost.** Nothing.
