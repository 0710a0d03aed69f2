# made-up-value-fails-put: `put` threw a constructor's `AssertionError` for a value that the program never made

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A record asserted that its set had two elements, and the map had a lambda's index. A `put` threw if the elements had the same first component. The last release stored the value.

**Cause.** A writer [constructs what an older program would read](lookalikes-hide-entry.md), and took only a `RuntimeException` for a refusal of that.

**Fix.** An `AssertionError` counts as one too, there and where a writer tries other programs' roundings to choose its marks.

**Tests.** `HeaderMarksTest.aConstructorMayAssertWhatOnlyTheWholeValueHas` fails without the fix. The case that first showed it passes on real processes.

**Cost.** None.
