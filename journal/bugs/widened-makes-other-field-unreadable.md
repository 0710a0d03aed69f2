# widened-makes-other-field-unreadable: one option lifted the limit of every number

**Status.** Fixed. Release 0.2.0 has it.

**Found by** an independent review.

**How it showed.** One component had become a `long`, so Python and `import` were given `widened`. Both then stored too large a number in another, which was still an `int`.
No version of the Java program could read those records.

**Cause.** The heap kept only a component's first type, so the user had to say that something was widened, and could not say what.

**Fix.** `declare` [notes each component's width](../one-set-of-rules.md#the-heaps-notes), and tools check a number against the widest. The option counts only for a record
from before protocol 12, of which [no widening has been noted](stale-width-note-rounds-digits.md).

**Tests.** `ValueRulesTest`, with notes and without, and `ClasslessValuesTest.aToolThatHasBeenRunningLearnsOfAWideningAndOfANewRecord`.

**Cost.** One more line in the registry, which takes one type number.
