# full-link-deposes-coordinator: a flood of reads from many programs over a narrow link could cost the directory an election

**Status.** Fixed.

**Found by** `CreditTest.theCapacityIsSharedAndTheRestRefusedAtOnce`, when other changes had moved its one seed's schedule.

**How it showed.** 120 programs ask twice what links of 5 MB a second can bring them. In the flood's second 5 s, the directory's term rose. No shard lost its leader. That happened in 2 seeds of 64 at `5c0913ba`,
in 6 of 64 with the changes that followed it, and in 2 of 24 at `90e1f76c`. It was not tried on real processes.

**Cause.** A shard took the queue that it had made for a slow way. One reply for each of 120 programs is already 120 ms of that link. Programs that refuse their excess want only a reply or two each, and a reply stops counting as it leaves the node,
though it still waits for the link. So for three rounds nobody seemed short of credit, while round trips were long and steady. That raised the target from 28 ms to 208, and the window from 366 KB to 1,510 and more.
The queue grew to 700 ms, and the directory's leader, whose messages wait in it too, stepped down.

**Fix.** Long round trips no longer raise the target by themselves if, by Little's law, more is in flight than the pool holds, and the rate is above what it was before they grew. A way that becomes slow at the old rate is believed as before.

**Tests.** `CreditPoolTest` gives a pool both histories, with no schedule to depend on, and catches the planted `own-queue-taken-for-slow-way`. `CreditTest.aFloodOfReadsOverANarrowLinkDeposesNobody` runs 4 seeds, and any number with `-Doverload.seeds`.
In seeds 1 to 100 there was no election, no target passed 33 ms, and no round's mean round trip passed 306.

**Cost.** Of the first 12 seeds, the ten that had no election do exactly as many calls as before. Where the way slows just as the rate rises, the target now waits for a probe. That was not measured.
