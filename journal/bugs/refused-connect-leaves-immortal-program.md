# refused-connect-leaves-immortal-program: a connect that was refused can leave a program in the cluster

**Status.** Open.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**How it shows.** The directory loses its majority just as a program with `neverExpire` joins, for 3 s longer than `connectTimeout`. `connect` throws `RefusedException`. The join then commits, and no cycle completes until an operator evicts a
program that nobody ever had. With a lease, it lasts for that long.

**Cause.** The join is logged with the whole lease. A client that has given up waits only 3 s for the answer, which it needs in order to leave.

**What is left to try.** No fix has been tried. A join could be provisional, with a short lease until its first renewal is logged, which takes a new record. To have the client wait for longer would not help a process that then exits.

**Test.** `AbandonedJoinTest.norDoesOneThatIsCutOffBeforeItHasHeardThatItJoined` is expected to fail.
