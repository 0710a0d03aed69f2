# timing-10: torture called some records kept that broke promises 7, 13 and 19

**Status.** Fixed.

**Found by** review.

**How it showed.** Written records passed: an `OverloadedException` during planned work, a slow call beside a slower one that a stall excused, and a wait that only a stall excused.

**Cause.** `OutcomeCheck` listed the one kind of refusal that counts, by name, and so missed its subclasses. `TimingCheck` judged only the slowest call, and forgot the waits that it excused.

**Fix.** Every refusal by an exception counts, but for a spent ticket. Every call over its limit is judged by the stalls during its own wait. One that is excused makes the run inconclusive, and is counted in `waits_inconclusive`.

**Tests.** `ExcusesTest`: five of its six cases failed before, and the sixth is the control. `TortureTest` plays none of the scenarios that these checks judge.

**Cost.** None. More runs will be inconclusive.
