# rounded-value-fails-write: with a widened `float` and a lambda's index, a constructor that checks a range can fail a valid `put` or `remove`

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). No record is constructed to make a key. `IndexesRunNoCodeTest.aConstructorThatChecksARangeIsGivenNoRoundedValue` shows that.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Not fixed, and with no test yet.

**Found by** an independent check on real processes, with a control.

**Cause.** `IndexKeys.keysOf` gives the constructor a value that is rounded the other way, and catches nothing. The last release has no such trial.

**What is left to try.** Pass over a value that the constructor refuses, and mark the header. No fix has been tried.
