# timing-3: the coordinator asked every program for its roots in one turn

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** With 1,000 idle programs, every cycle stopped the coordinator's node for 15 ms.

**Cause.** Each question is a write to a socket. And each answer had the cycle check all the other programs against the fence.

**Fix.** `AwaitedReports` asks 32 programs at a time, a millisecond apart, and repeats likewise. It looks at the fence only when that has changed.

**Tests.** `ManyProgramsTest`. With 1,000 programs on four shared cores, the tester's script could not tell: reads waited as long in its control. With a core for the probe and one for the leader's loop it passed twice. In those 40 cycles one read waited behind over 5 ms of the loop's work, at 6.4.

**Cost.** A cycle takes about 35 ms longer for each thousand programs.
