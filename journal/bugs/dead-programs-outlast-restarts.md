# dead-programs-outlast-restarts: dead programs never expired during rolling restarts, and the heap filled

**Status.** Open.

**Found by** an independent check.

**How it showed.** Programs kept dying while three nodes were restarted in turn. No full cycle ended for 140 s, and a heap that was a tenth alive refused calls.

**Cause.** There are two, and only the first is fixed. A program's silence was counted from the start of the coordinator's term, and no coordinator lasted for a lease. And the one full cycle that waits for its silent programs (Q5) ends with its coordinator. The next begins another, which also lists the programs that have died since, and so must wait for up to 30 s again.

**Fix.** Of the first cause: while any program has been silent for 2 s, the coordinator logs all such silences once a second. Its successor gives each program 2 s to find it, and then counts on from the log. Only the time for which some coordinator served is counted. This changes guarantee 12, which said that a new coordinator starts every lease afresh.

To log the end of a silence later would not be safe. A coordinator could answer a renewal and die, and its successor would expire the program within the lease that it had just been given. So the answer to a program that the log calls silent, or is about to, waits until a record without it is committed.

With that, on real processes, each dead program expired once room was short, and at most eight were listed from then on. But no full cycle ended in 150 s, and 2,359 of 4,737 calls were refused, so the script still fails. What is left to try is to have a new coordinator take over the waiting cycle, with its list of programs. That changes the argument for the end of a mark, where a mistake frees a live object, and it has not been attempted.

**Tests.** `ShortCoordinatorsTest.soOneDoesThoughNoCoordinatorLastsForALease` is expected to fail. `ProgramsTest.aSilentProgramExpiresThoughNoCoordinatorLastsAsLongAsItsLease` fails without the fix. `aRenewalThatWasAnsweredIsGoodForAWholeLeaseUnderTheNextCoordinator` catches the planted bug `renewed-before-logged`.

**Cost.** One record of the directory's log in protocol 10, once a second while a program is silent. The first renewal after a silence is answered up to 50 ms and one commit later.
