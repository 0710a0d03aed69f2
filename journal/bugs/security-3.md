# security-3: one burst blocked a shard for minutes, even through a restart

**Status.** Fixed.

**Found by** review.

**How it showed.** One connection sent 128,000 frames of 60 bytes, each of which made 65,536 objects and failed. The shard confirmed nothing
for over 220 s after the sender had gone.

**Cause.** What was let into the log was bounded by its bytes, and an entry of 64 KB could hold a thousand frames of milliseconds each.

**Fix.** An entry has a budget of work, the same on every member, and the frames after it are told BUSY. Claims are charged at what they
cost. And a leader logs nothing while over eight entries wait for an applier that is running out of time. So the backlog is some 150
entries, of bounded cost. That still took 6 to 8 s, so a leader now also drops frames while a second's worth of entries is waiting, at the pace
of the latest; for a program's first small frame, two seconds' worth.

**Tests.** `ShortTurnsTest.anEntryOfCostlyFramesRunsOnlyAFewOfThem` and `onlyAboutASecondsWorthWaitsForASlowLog`. With the second fix the shard
was blocked for 3.1 s after the senders had gone, and without it for 8.4, in one run each.

**Cost.** A write that shares an entry with 8 MiB of others' work is sent again, as is one that is dropped. It changes what an entry does, under disk version 4.
