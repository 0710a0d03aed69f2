# pauses-keep-dead-program: repeated pauses of the cluster kept a dead program alive

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** All nodes were paused for 2.5 s in every 15, and a killed program with a lease of 20 s never expired. No release had this.

**Cause.** The fix of [silences-add-up-over-a-pause](silences-add-up-over-a-pause.md) restarted every lease after each pause.

**Fix.** A coordinator does that once for each silence.

**Test.** `ProgramsTest.butRepeatedPausesDoNotKeepADeadProgram`.

**Cost.** Across a pause, a dead program can last for two leases.
