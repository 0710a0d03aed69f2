# dead-programs-outlast-restarts: dead programs never expired during rolling restarts, and the heap filled

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Programs kept dying while three nodes were restarted in turn. No full cycle ended for 140 s, and a heap that was a tenth alive refused calls.

**Cause.** There are two. A program's silence was counted from the start of the coordinator's term, and no coordinator lasted for a lease. And the one full cycle that waits for its silent programs (Q5) ends with its coordinator. The next begins another, which also lists the programs that have died since, and so must wait for up to 30 s again.

**Fix.** Of the first cause: while any program has been silent for 2 s, the coordinator logs all such silences once a second. Its successor gives each program 2 s to find it, and then counts on from the log. Only the time for which some coordinator served is counted. This changes guarantee 12, which said that a new coordinator starts every lease afresh.

To log the end of a silence later would not be safe. A coordinator could answer a renewal and die, and its successor would expire the program within the lease that it had just been given. So the answer to a program that the log calls silent, or is about to, waits until a record without it is committed.

With that, on real processes, each dead program expired once room was short, and at most eight were listed from then on. But no full cycle ended in 150 s, and 2,359 of 4,737 calls were refused, so the script still failed.

Of the second: rule Q6. The waiting cycle logs whose reports it lacks, and a successor goes on from that list. This is safe for four reasons. The list is first read after every barrier is on, so a program that is not on it has reported, has expired, or joined with nothing (G2). A report's marks are in the shards' logs before it is made, so no coordinator has to remember it. The successor only polls, and gives up unless every open shard is still at BARRIER_ON of that cycle. And the list is withdrawn through the log before TRACE, so only one coordinator ever sends a TRACE, a fence or a SWEEP for that cycle. The argument for the end of a mark is therefore unchanged.

The script then passed once, with 91 s between full cycles where it allows 100. That was luck: two later runs took 110 and 115 s, and a fifth of the calls were refused. We suspected the fix of [pauses-keep-dead-program](pauses-keep-dead-program.md), wrongly, since the logs showed every silence carried over. Two more causes made the waiting cycle begin late:

- With no room to sit out a lease, a coordinator first hopes for one lease that the deaths stop. Each counted that afresh, so none began the cycle until the heap was full and had stopped growing. Now one that is newer than a lease does not hope, if some program is already past its minimum.
- If a partial cycle was stuck on a program that had just died, it did the waiting. That put the full one off for a lease, and was not handed over, so the next coordinator knew of no wait. Now such a cycle is abandoned, as at any other time.

Neither changes how a silence is counted, or what counts as short of room. With the first alone, three runs took 45, 75 and 90 s, and two had refusals. With both, one run took 50 s, with none.

A new coordinator's forecast knows only the growth in its own term, so it still finds room short later than a lasting one would, and calls can be refused meanwhile. We did not stretch a few seconds of growth to a whole lease, since a burst would then expire a paused program while there is room.

**Tests.** `ShortCoordinatorsTest.soOneDoesThoughNoCoordinatorLastsForALease` and `ProgramsTest.aSilentProgramExpiresThoughNoCoordinatorLastsAsLongAsItsLease` fail without the first fixes, and `ShortCoordinatorsTest.coordinatorsDoNotEachHopeAfreshUntilTheHeapIsFull` and `GcCoordinatorTest.aPartialCycleThatIsUnderWayDoesNotWaitInItsPlace` without the later ones. `ProgramsTest`, `WaitingCycleTest` and `GcCoordinatorTest` have the planted bugs `renewed-before-logged`, `resumed-cycle-awaits-nobody` and `trace-while-on-offer`.

**Cost.** Two records of the directory's log in protocol 10, and an addition to its checkpoint. The first renewal after a silence is answered up to 50 ms and one commit later. A coordinator that ends between TRACE and SWEEP still loses the cycle. For a lease after a failover, a nearly full heap may begin a wait, in which no partial cycle runs, that a lasting coordinator would have put off.
