# retired-component-dropped: setting a list took a retired component from its unchanged elements

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A newer program had retired a component of a nested record, and set a list of those records. The elements that it had not changed lost that component's value, which an older program was still reading.

**Cause.** The merge looked for what the writer can't see only after the end of its record, and wrote null in every retired place.

**Fix.** A nested record that was read carries its retired values, and one that looks the same as the record that it replaces inherits them. A changed record is a new one, and has none, as the manual says of new objects.
To treat them just as newer data was rejected, since the latest program could then never change an old element. A set keeps all its elements that differ only in a retired value.

**Tests.** In `InheritanceTest`: `unchangedElementsKeepARetiredComponentAndChangedOnesAreNotRefused` and `aSetKeepsElementsThatDifferOnlyInARetiredComponent`. Both fail without the fix.

**Cost.** Two writes that lost the value are now refused: storing a nested record whose retired value has handles after the scope that read it has closed, and dropping some of a list's elements or a map's keys
that differ only in a retired value, where it can't be told which are meant.
