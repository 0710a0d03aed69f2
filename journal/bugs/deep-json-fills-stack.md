# deep-json-fills-stack: a value of 900 levels could overflow the stack, in place of being refused

**Status.** Fixed.

**Found by** CI, in `OddInputTest`, which had passed before with the same seeds.

**How it showed.** The gateway answered a `put` with `StackOverflowError`, and said that it may have taken effect. Nothing was stored.

**Cause.** JSON may have 1,000 levels, and the limit of 64 was checked only when the value was encoded. Reading takes six frames for a level, so whether 900 fitted depended on what the JVM had compiled.

**Fix.** `ValueReader` refuses a record that lies twice as deep as the limit.

**Test.** `OddInputTest.aValueThatIsFarTooDeepIsRefusedBeforeItFillsTheStack`.

**Cost.** None.
