# python-list-edit-is-cubic: Python could not store a list of some hundreds of records after changing each

**Status.** Fixed. No release had it.

**Found by** an independent check.

**How it showed.** A dataclass lacked a component that was empty in every element. A `put` of 600 changed elements took 20 s, with a deadline of 5, and was refused. With data in that component, 5,000 took 1.8 s.

**Cause.** The fix of [python-twin-element-loses-newer-data](python-twin-element-loses-newer-data.md) asked, for each pair of a written and a stored element, whether any written one would lose something of the stored. Two other steps tried every pair,
since an element that is given in part has no hash.

**Fix.** Written elements that leave out and carry the same are asked once. `Sieve` hashes the stored ones by the components that a written one gives, so each search has only its own candidates.
It is still quadratic where elements differ only inside a list of their own.

**Test.** `test_thousands_of_elements_are_changed_and_reordered_within_the_deadline`, with 10,000.

**Cost.** A table of the stored elements for each set of components that the written ones give.
