# checked-import-fails: `import --check` passed a file that the import then stopped in

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, which tried the release as a new user would.

**How it showed.** Line 334 of 500 had a customer too long for an index. The check passed. The import stored 333 lines, named no line, and blamed "a map's key".
`--check --like` also passed an export with handles, whose first line the import refused.

**Cause.** The check knew one rule about indexes, that of derived components, in a copy of its own. With `--like` it checked against the other map's entries.

**Fix.** The copy is deleted. Each line goes through the code that works out a write's index keys (`Indexes.checkTake`), in a check and in an import alike, so the import names the line and the index.
Where a line's fate depends on the stored value, as for a partial line or `--in-place`, the check makes the write in a transaction that it then abandons. It does that for a key's first line only, since
a later one meets what the earlier has left. `--like` checks against an empty map with no index.

**Test.** `DataCommandsTest.aCheckPassesOnlyWhatTheImportTakes`.

**Cost.** An import into an indexed map works out each line's keys twice. A check of a partial line takes a round trip or two. Neither was timed.
