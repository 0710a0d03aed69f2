# python-resets-uninitialised-field: reading and putting back erased a field with `init=False`

**Status.** Fixed in 0.3.0.

**Found by** a review at `6d3f2db9`, which read Java's values and the classless ones side by side.

**How it showed.** Python read an order's `holds` as `[]`, changed its slots and put it back. Java then read no hold.

**Cause.** The fields were chosen twice: reading took those with `init`, and writing took all.

**Fix.** One `Plan` lists them for both. A field that the constructor does not take is set after it has run, so the stored value wins over `__post_init__`'s. To keep the computed one where the stored is empty was
considered, for derived components, and would have read a stored `retries = 0` as its default. The same reading showed that an `InitVar` among the fields shifted the arguments after it, which is fixed too.

**Tests.** `test_a_field_that_the_constructor_does_not_take_is_read` and `test_an_init_var_takes_no_component`.

**Cost.** Such a class is constructed by keywords, which is slower.
