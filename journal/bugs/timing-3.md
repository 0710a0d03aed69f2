# timing-3: the coordinator asked every program for its roots in one turn

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** With 1,000 idle programs, every cycle stopped the coordinator's node for 15 ms.

**Cause.** Each question is a write to a socket. And each answer had the cycle check all the other programs against the fence.

**Fix.** `AwaitedReports` asks 32 programs at a time, a millisecond apart, and repeats likewise. It looks at the fence only when that has changed.

**Tests.** `ManyProgramsTest`.

**Cost.** A cycle takes about 35 ms longer for each thousand programs.
