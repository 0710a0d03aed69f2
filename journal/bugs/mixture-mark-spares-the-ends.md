# mixture-mark-spares-the-ends: an older program's write hides an entry from the one with only doubles

**Status.** Open. It is fixed where the numbers are in different components, and the keys only rise or only fall with each.

**Found by** an independent check.

**How it showed.** Three floats were widened, and a lambda tested `open && tare + cargo > limit`. With 0.1, 0.2 and 0.3 stored, the older program set `open`. The newer one's search then missed the entry.

**Cause.** From reading the code: a write is refused only if its keys change when all its floats are rounded the other way together. If they change only for [a mixture](two-widened-floats-hide-entry.md), it leaves a mark, which stops no program that has only doubles.

**Fix.** A writer tries each mixture of its own floats, as it reads them or rounded the other way, and refuses the write if one gives other keys. The true numbers lie between those. A mixture that the record's constructor refuses is passed over, or a check such as `least <= most` would stop indexes that never look at the numbers. A mark that stopped the newest program's searches would have been worse than to refuse one write by the older.

What stays open:

- Numbers in one component, as in a `List<Float>`, are still rounded together. What is left to try is to mix numbers instead of components, which doubles the trials with each.
- Of more than six rounded components, it tries each alone, all but each, and all. That is every mixture only for a lambda that looks at no more than three.
- Keys may differ only strictly between the roundings, as with a test for equality. A program with floats can't give its function such a number.

**Tests.** In `OlderViewsTest`, `anOlderWriterHidesNoEntryFromTheVersionWithOnlyDoubles` fails without the fix. `norDoesOneWhoseFloatsAreInAList` is expected to fail.

**Cost.** For a value whose numbers it reads rounded, the older program calls the function up to 63 times more, or twice for each of over six components. Some of its writes, removals and builds are refused that would have had the right keys.
