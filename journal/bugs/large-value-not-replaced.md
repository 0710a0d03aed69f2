# large-value-not-replaced: a second put of a mutable value of 1.7 MB is over the limit of a request

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The first `put` of a mutable value with a nested record succeeded. A second of the same key threw `BadArgumentException`, and changed nothing.

**Cause.** The new value inherits what a newer program has stored inside the old one. So the commit carries the old object's whole image, to validate it, as well as the new one.

**Fix.** A put outside a transaction that is refused for its size tries once more. This time it allocates the new object in a request of its own, and the commit validates the old one and links the new.
Leaving out the validation could lose a newer program's write, and to validate by a digest would take a new operation. In a transaction, the documented limit on a commit still applies.

**Tests.** `LargestValuesTest.aLargeMutableValueWithANestedRecordIsReplaced` fails without the fix.

**Cost.** Such a put reads the old value twice. An attempt that loses leaves its object as garbage.
