# python-decimal-context-rounds-duration: a duration was rounded as it was read, and written back so

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** With `decimal`'s precision at six digits, 59.999951 s was read as 60 s. On the way in, a pandas `Timedelta` lost its nanoseconds.

**Cause.** The seconds were multiplied as a `Decimal`, by the calling thread's context. A duration was written as whole microseconds.

**Fix.** Both directions use only whole numbers, and a value's `nanoseconds` are written if it has any. The test's class imitates pandas', which was not at hand.

**Tests.** `test_a_duration_is_not_rounded_by_the_context_of_decimals` and `test_a_duration_with_nanoseconds_keeps_them`.

**Cost.** None.
