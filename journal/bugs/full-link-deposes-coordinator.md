# full-link-deposes-coordinator: a flood of reads from many programs over a narrow link can cost the directory an election

**Status.** Open.

**Found by** `CreditTest.theCapacityIsSharedAndTheRestRefusedAtOnce`, when other changes had moved its one seed's schedule.

**How it shows.** 120 programs ask twice what links of 5 MB a second can bring them. In the flood's second 5 s, the directory's term rises. No shard lost its leader. That happened in 2 seeds of 64 at `5c0913ba`,
and in 6 of 64 with the changes that followed it. So few don't show that it has become commoner. It was not tried on real processes.

**Cause.** In the one seed that was traced, the queue on the coordinator's link stood at 130 to 210 ms, and then grew to 800 within a second. The directory's messages wait in that queue, so its leader stepped down for want of a majority.
Why the shard's credit let the queue grow so was not traced.

**Test.** `CreditTest.aFloodOfReadsOverANarrowLinkDeposesNobody` tries up to 100 seeds, and is expected to fail. The seed that found it passes again, by a later change of the schedule and not by a fix.
