# tester-manual-2: `evict --silent` evicted a program that had been back for half a minute

**Status.** Fixed.

**Found by** a tester.

**How it showed.** While a shard was down, the command took 35 s for 16 programs. One of them resumed after 4 s, made 275 reads, and was evicted at the end.

**Cause.** The command listed the programs once, and then evicted them one at a time, each waiting 2 s for its fence. It came with [security-8](security-8.md).

**Fix.** The coordinator chooses the programs and proposes their expiry in one turn, as it does when leases end, and answers after one wait for the fence.

**Tests.** `ProgramsTest.theCoordinatorEvictsJustThoseThatAreSilentWhenItIsAskedAndAllAtOnce`. On real nodes, the script that found it now has all 16 evicted
at once, the paused one before it resumes. The script counts any eviction of that one as the bug, so it still exits with 1.

**Cost.** `EVICT` also takes `silent MILLISECONDS`, which an older node refuses. The command prints one line, not one for each program.
