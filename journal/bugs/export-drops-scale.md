# export-drops-scale: `export` wrote 100.00 as 1E+2

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Decimals lost their scale. A `Character` came out as a number, and a typed message with no field names.

**Cause.** Values went through Jackson's tree, which strips trailing zeros. A `Character` is stored as a number, and a waiting message's type is in its cell.

**Fix.** Values are written directly, and a message is given its cell's type. A `Character` is shown as a letter, alone or in a list, a set or an `Optional`. In a map or a nested record it is still its code, which is exact.

**Test.** `OnlineBackupTest.exportAndGetShowEveryValueExactly`.

**Cost.** None.
