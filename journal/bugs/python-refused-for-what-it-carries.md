# python-refused-for-what-it-carries: Python's write was refused for a component that its class lacked

**Status.** Fixed. No release had it.

**Found by** an independent check of the fix for [python-forward-drops-components](python-forward-drops-components.md).

**How it showed.** A carried number of 5,000,000,000 was too large for its `int`, whose widening the heap had no note of. A `set` of legs that were read in an earlier scope raised `ClosedError`, for a handle that the program could not see.

**Cause.** Carried components were checked as given ones are, and only `put` looked for a stale handle in the value that it replaced.

**Fix.** A carried number was stored, so it is taken as widened. `set` and `expect` look for a stale handle in their object.

**Tests.** `test_a_number_that_is_only_carried_along_may_have_been_widened` and `test_so_do_those_of_a_nested_one_that_is_set_where_it_was`.

**Cost.** A write with a stale handle makes one more read.
