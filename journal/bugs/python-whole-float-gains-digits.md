# python-whole-float-gains-digits: `2.0**62` was stored in a `long` as another number

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON, as a lead from reading.

**How it showed.** It was 96 too high, in a component and as a key.

**Cause.** A float was sent by its shortest digits, which the gateway took as exact.

**Fix.** For a whole type, a whole float or `Fraction` is made an `int` first.

**Tests.** `test_a_whole_number_keeps_its_digits_whatever_its_class`.

**Cost.** None.
