# retired-component-blocks-python: Python was refused a change that Java could make

**Status.** Fixed. Release 0.2.0 has it.

**Found by** an independent review.

**How it showed.** A list's element had retired a component. An up-to-date dataclass could not change an element that was older than that, and nor could an import.

**Cause.** Only Java's classes knew of a retirement, so the classless merge took the old value for data that the write would lose.

**Fix.** `declare` [notes retirements](../one-set-of-rules.md#the-heaps-notes), and a retired component is no reason to refuse a write. The proposed fix also had a classless `put` empty it,
as Java's does. That was not done, since a deploy can be rolled back: a record that is recognised keeps all that the write leaves out.

**Test.** `ValueRulesTest`.

**Cost.** What a retired handle points to stays until a write gives it null, or Java replaces the value.
