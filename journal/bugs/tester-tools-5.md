# tester-tools-5: a program that kept asking for the status locked the operator out

**Status.** Fixed.

**Found by** a tester.

**How it showed.** With the directory down, a program asked thousands of times a second. `recover` and `status` ended with "did not answer
in time".

**Cause.** All roles shared one list of waiting requests, and the rest were dropped. The coordinator's list for the status was the same.

**Fix.** Operators have as many places again in both, which programs can't fill.

**Tests.** `StatusServiceTest.programsCannotTakeAnOperatorsPlace`, for the rule that both lists use. The tester's script passes.

**Cost.** None.
