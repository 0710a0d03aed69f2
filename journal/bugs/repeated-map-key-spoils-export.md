# repeated-map-key-spoils-export: `import` refused what `scan` had printed

**Status.** Fixed. Release 0.2.0 has it.

**Found by** an independent check of bad input.

**How it showed.** After an import of a `Map` with one key twice, `scan` printed both as members of one object, which is not JSON that `import` takes.

**Cause.** That of [import-keeps-repeated-map-key](import-keeps-repeated-map-key.md).

**Fix.** Such a line is refused. A repeat that 0.2.0 has stored is printed as Java reads it: once, with the last value.

**Test.** `ValueRulesTest`.

**Cost.** No more.
