# copy-after-set-loses-data: a record that was read after a set in the same transaction lacked its newer data

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A newer program stored an order whose nested address had an added door code. In one transaction an older program set the address, read the order, and moved that record to another map. The door code was gone.

**Cause.** To set a field never blocks. If the attempt had not read the object, the field was written as it was given, and again, merged, when the body had returned. Any read in between saw the unmerged bytes.

**Fix.** The merged write now takes the very place of the first among the attempt's writes, as soon as the old value has come, and a read that would show it waits until then (`Transaction.setLater`).
To finish the merges before each typed read would not have been enough: an untyped read can be decoded or copied too, and a stream shows only the writes that came before it was made, so it would never have seen a second one.

**Tests.** `InheritanceTest.everyReadAfterASetShowsWhatTheNestedRecordHasInherited`, which fails without the fix.

**Cost.** Such a read may wait one more round trip, if the old value has newer data and handles. If the merge is refused, the read now throws that refusal, as the body's end does.
