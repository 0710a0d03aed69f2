# mixture-mark-spares-the-ends: an older program's write hides an entry from the one with only doubles

**Status.** Fixed, by [removing lambdas](../indexes-are-data.md). A computed key is stored by its writer, so every version reads and finds the same one. `IndexesRunNoCodeTest.aKeyThatWasComputedFromFloatsIsTheOneThatEveryVersionReadsAndFinds` shows that.

The rest is the record up to `d0293a16`, whose code and tests for lambdas are gone. Its status then: Open. No fix has been tried yet.

**Found by** an independent check.

**How it showed.** Three floats were widened, and a lambda tested `open && tare + cargo > limit`. With 0.1, 0.2 and 0.3 stored, the older program set `open`. The newer one's search then missed the entry.

**Cause.** From reading the code: a write is refused only if its keys change when all its floats are rounded the other way together. If they change only for [a mixture](two-widened-floats-hide-entry.md), it leaves a mark, which stops no program that has only doubles.

**What is left to try.** Refuse the write if any mixture of the writer's own floats gives other keys.

**Tests.** `OlderViewsTest.anOlderWriterHidesNoEntryFromTheVersionWithOnlyDoubles` is expected to fail.

**An attempt that was undone.** `4cd74185` refused a write if any mixture of the writer's roundings gave other keys. An independent check showed that `0.01 + 0.28 > 0.29` still hid an entry, since the trials add as floats. With `paid >= due` and equal amounts, it refused 96 of an older program's 100 updates, and a lambda could throw on a trial's values. The checker would have kept it and mended those two.
