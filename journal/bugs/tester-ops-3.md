# tester-ops-3: a node that has lost its newest log file counts as a witness

**Status.** Open.

**Found by** a tester.

**How it showed.** Two nodes confirmed a write. One was then gone for good, and the other's newest segment was moved out, which the manual
counts as one lost disk. `recover --gone` said "Nothing confirmed can be lost", and the write was lost.

**Cause.** Nothing outside the segments says which is the newest, so the loss of that one looks like a crash just before it was begun.

**Fix.** Tried: a named record follows each segment's first sync with its number, and if start-up finds no segment as new, no copy on the
node counts as whole. That passes the test. But its writes change every simulated run, and `OverloadTest.soDoPlanners` then meets an
overload whose onset has refusals take 66 ms, against a limit of 50. The planner's windows grow until its turns last 70 ms. Two changes to
`AdmissionQueue` did not cure that.

**Tests.** `RefilledDiskTest.norDoesOneThatHasLostTheNewestPartOfItsLog`, which is expected to fail.

**Cost.** None so far.
