# python-get-all-mixes-zeros: `get_all([-0.0, 0.0])` gave one key the other's value

**Status.** Fixed.

**Found by** an independent check, on real processes.

**Cause.** The heap has those as two keys, and a dict as one. The guard from [python-get-all-merges-keys](python-get-all-merges-keys.md) compared the keys as they are written, with Python's `!=`, for which they are equal too.

**Fix.** It compares their text, and refuses the call if the two have different values.

**Test.** `test_so_are_the_two_zeros`.

**Cost.** None, unless keys collide.
