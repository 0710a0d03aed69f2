# python-adds-float-lookalike: Python can add a float's lookalike to a set that 0.2.0 declared, and Java is then refused

**Status.** Open.

**Found by** an independent check.

**How it showed.** 0.2.0 declared a `Set<Float>`, and stored `0.1f`. After an upgrade Python added 0.1, and the set had both. Java, with the only version of the record, was then refused each put of a set that still had `0.1f`, and was told to upgrade. A put without that number is stored.

**Cause.** Nothing says whether such a number has been widened (`Width.UNKNOWN`), so Python's is not rounded. Java sees the two as one, and `Entries.mayGo` takes the digits for a newer program's data.

**Fix.** None has been tried.

**Tests.** `test_a_number_that_is_added_to_floats_does_not_bar_java` is expected to fail.

**Cost.** None.
