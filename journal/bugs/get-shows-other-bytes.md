# get-shows-other-bytes: `get` showed a value's tag and length among its bytes

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The bytes `cafe` in an `Optional<byte[]>` were shown as `0x0604cafe`.

**Cause.** The command decoded the value, and then printed the raw field.

**Fix.** It prints what it has decoded.

**Test.** `OnlineBackupTest.exportAndGetShowEveryValueExactly`.

**Cost.** None.
