# export-fails-on-dates: one date ended `export`

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A record with an `Instant`, a `LocalDate` or a `Duration` made the command exit with 1.

**Cause.** Jackson writes none of those by default.

**Fix.** They are written as their ISO text, at any depth.

**Test.** `OnlineBackupTest.exportAndGetShowEveryValueExactly`.

**Cost.** None.
