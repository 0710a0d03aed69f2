# import-stores-unreadable-integer: a few bytes stood for megabytes

**Status.** Fixed. Release 0.2.0 has it.

**Found by** an independent check of bad input.

**How it showed.** `1e30000000` was stored in a `BigInteger`, and a Java read of it took over 26 s. `1e999999999` could not be read at all. A text of 1.5 million digits for a `long` took 37 s to refuse.
And `4.611686018427388e18`, which is how 2⁶² prints as a double, was stored in a `long` 96 too high.

**Cause.** Nothing bounded an exponent or a text before it was expanded. And JSON does not say whether a number is a decimal or a double's shortest digits.

**Fix.** A `BigInteger` may have as many digits as fit in an object, and is stored written out. A primitive's text may have 2,000 characters. A whole number whose exponent stands for unwritten
digits is refused unless the decimal and the double are the same number, as they are for `1e18`.

**Test.** `ClasslessValuesTest.aWholeNumberIsStoredExactlyOrRefused`.

**Cost.** None.
