# lookalike-trials-outlast-deadline: writes of large sets run out of time in a map with a lambda's index

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One version of a program called `putAsync` for 100 values, each with a set of 2,000 nested records, and the calls ran out of time. The lambda never looked at the set. An index on an accessor does not have this cost.

**Cause.** Since [lookalikes-hide-entry](lookalikes-hide-entry.md), a write goes through the set for each of up to 256 older versions, which need never have existed.

**Fix.** The trials begin at each record's first declaration in the registry, so there are none for records that have never gained a component. A program that is older still, and declared second, knows that itself. Its searches of a lambda's index throw `WrongTypeException`. The last release did not let such a program start at all.

To have each searcher announce its sizes in the header was weighed. Every write would then have to validate the header, even with one version.

**Tests.** `HeaderMarksTest.aWriteTriesNoVersionsThatNeverExisted` fails without the fix, and `OlderViewsTest.aProgramFromBeforeTheFirstDeclarationSearchesOnlyByAccessors` without the refusal.

**Cost.** That refusal holds even for a lambda that never looks at the set. Records that have gained components are still tried at each size in between, long after the last older program has gone.
