# large-value-not-replaced: a second put of a mutable value of 1.7 MB is over the limit of a request

**Status.** Open.

**Found by** an independent check.

**How it showed.** The first `put` of a mutable value with a nested record succeeded. A second of the same key threw `BadArgumentException`, and changed nothing.

**Cause.** The new value inherits what a newer program has stored inside the old one. So the commit carries the old object's whole image, to validate it, as well as the new one.

**Fix.** None was tried. Leaving out the validation could lose a newer program's write. To validate by a digest takes a new operation in the protocol.

**Tests.** `LargestValuesTest.aLargeMutableValueWithANestedRecordIsReplaced` is expected to fail.

**Cost.** None.
