# tester-client-3: changing the programs' token as the manual says locked every running program out

**Status.** Fixed.

**Found by** a tester.

**How it showed.** After the old token was removed, a program with the new file in its directory failed every call for good.

**Cause.** The token was read once. Torture restarts its programs at that step, which the manual does not ask for.

**Fix.** A client reads the file again, off its loop, whenever a node turns it away, and for each new connection.

**Tests.** `AdmissionTest.aRunningProgramThat...`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** None.
