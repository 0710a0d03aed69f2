# restored-key-leaves-derived-index: a search by a derived key missed a restored entry, and a view's

**Status.** Fixed in 0.3.0. It was also found as restore-loses-derived-key.

**Found by** two independent checks at `6d3f2db9`: one tried the release as a new user would, and one the operator's tools.

**How it showed.** A deploy added the derived component `kilos` and its index, and every entry was rewritten. After `restore` of one key from an earlier view, it read `kilos() == 7`,
but a search for 7 missed it, and one for 0 found it. In the view itself a search for 7 found nothing.

**Cause.** An index's keys follow from the stored bytes (B11), and a derived component reads as the constructor makes it. The two agree only for what a program that knows the component has encoded.
The guard asked whether this *program* knew the component, though `restore`, and `put` of a handle, store bytes that it has not encoded.

**Fix.** When an object that exists goes into a map with a derived index, the write decodes it and encodes it again, and compares the derived keys of the two (`IndexKeys.isStaleIn`).
If they differ, `restore` stores the new encoding, which keeps what the program has no place for. `put` of a handle is refused, and says to put the value: it promises that very object, so a copy would
make a later `compareAndSet` fail. A view can't be rewritten, so its scan takes the keys of the decoded values.

`import` and Python had a guard of their own, which is gone: see [checked-import-fails](checked-import-fails.md).

**What was weighed.** To ask only whether the stored value *has* the component is cheaper, and misses a value that an older program changed while the newer was being deployed, which has it, stale.

**Tests.** `DerivedKeysTest`, with a value that lacks the component, one that has it stale, and one that has it right.

**Cost.** Such a put decodes and encodes the value once. Maps with no derived index, and puts of records, are as they were.
