# old-bad-line: a stray line in a file of digests kept a withdrawn token in force

**Status.** Fixed.

**Found by** reading the reloading of credentials.

**How it showed.** A node starts with a line such as `; the planners` among its digests, and only warns. When an operator later removed a leaked token's line, the node refused the
whole file, and went on admitting that token. It did log an error, and `status --check` failed.

**Cause.** Any bad line in a changed file was taken as a sign that the file was half written.

**Fix.** Only a bad line that is new counts.

**Tests.** `CredentialTextsTest.aBadLineThatANodeStartedWithDoesNotKeepATokenFromBeingWithdrawn`.

**Cost.** None.
