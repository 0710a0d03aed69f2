# lookalike-trials-outlast-deadline: writes of large sets run out of time in a map with a lambda's index

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). There are no trials. `IndexesRunNoCodeTest.noRecordIsMadeToWriteOrBuildHoweverLargeASetIs` shows that.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Open.

**Found by** an independent check.

**How it showed.** One version of a program called `putAsync` for 100 values, each with a set of 2,000 nested records, and the calls ran out of time. The lambda never looked at the set. An index on an accessor does not have this cost.

**Cause.** Since [lookalikes-hide-entry](lookalikes-hide-entry.md), a write goes through the set for each of up to 256 older versions, which need never have existed.

**What is left to try.** Have each searching program announce its records' sizes in the header, and try only those. To drop the trials would bring back wrong answers.

**Tests.** `HeaderMarksTest.aWriteTriesNoVersionsThatNeverExisted` counts the trials, and is expected to fail.

**An attempt that was undone,** with [another](mixture-mark-spares-the-ends.md). `4cd74185` began the trials at the heap's first declaration, and this test passed. But an older program that declared second could then search no lambda's index.
