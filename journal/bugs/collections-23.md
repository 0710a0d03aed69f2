# collections-23: a `BigDecimal` key of 100 came back as 1E+2

**Status.** Fixed.

**Found by** review.

**How it showed.** The key that a stream gave did not equal the one that was put.

**Cause.** Keys are stored without trailing zeros, so that equal numbers are one key.

**Fix.** A whole number comes back with a scale of 0.

**Tests.** `CollectionCallsTest.aWholeDecimalKeyComesBackWithItsZeros`.

**Cost.** None.
