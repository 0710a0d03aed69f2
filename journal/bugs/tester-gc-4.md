# tester-gc-4: one migration out of a shard whose log was stuck stopped collection on the others

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Two disks of a shard filled up while an object was moving from it. No garbage was freed on the healthy shards, and one was full
after 30 s.

**Cause.** The source can't log the destination's answer, so it asks again every 200 ms. Each question from an absent shard broke the outage boundary.

**Fix.** Q3. Only a question that saves a new copy breaks it. Every other is about a copy that was saved before the boundary, and so is a root, or one
that has broken it already.

**Tests.** `StuckLogTest.norDoesAMigrationFromItThatIsLeftHalfDone` fails without the fix.

**Cost.** None. It changes what an entry does, under disk version 5.
