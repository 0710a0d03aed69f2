# changes-reports-equal-values: `changes` visited keys whose values were equal

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, which tried the release as a new user would.

**How it showed.** A feed published two keys whose `before` equalled their `after`. One had been rewritten by a version with an added component, and the other's `Set` had been stored in another order.
After such a deploy, `export --since` printed every entry.

**Cause.** Each had an equality of its own: `changes` by the counts and bytes of fields, and `export --since` by the text of a line.

**Fix.** Both ask `HeapTypes.holdEqualValues`, which `expect` goes by too. Equal bytes are still a short cut, and so is equal text between the backups of two clusters, whose type numbers can't be compared.

**Tests.** `MapViewsTest.aValueThatIsOnlyStoredOtherwiseHasNotChanged`, and `ExportSinceTest`.

**Cost.** A value whose bytes differ is decoded once more.
