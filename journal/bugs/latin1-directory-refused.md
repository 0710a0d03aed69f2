# latin1-directory-refused: a node would not start on a directory whose name is not UTF-8

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Under an ISO-8859-1 locale, a node whose data path had an umlaut exited with "cannot open". The last release ran there.

**Cause.** The fix of [deleted-lock-file](deleted-lock-file.md) passed the path to the C library as UTF-8, whatever the locale.

**Fix.** That native code is gone. See [flock-wrapper-refused](flock-wrapper-refused.md).

**Tests.** `DirectoryLockTest.aNodeOpensADirectoryWhoseNameIsNotUtf8`. It is skipped where the sources of the locale are not installed.

**Cost.** None.
