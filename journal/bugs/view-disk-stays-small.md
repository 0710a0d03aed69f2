# view-disk-stays-small: a view server that restarted on a nearly full disk had little room for good

**Status.** Fixed.

**Found by** a trial on a file system of 200 MB, which another file filled while the server was killed and restarted.

**How it showed.** Once that file was gone, the server still had a limit of 48 MiB. It could not hold two views of 25 MB, so the steps of undoing a deploy failed.

**Cause.** The default for `--disk` was reckoned once, at the start.

**Fix.** It is reckoned before each view (`ViewFiles.measureDisk`).

**Tests.** The same trial, by hand. No test in the suite has a file system that it can fill.

**Cost.** One listing of the directory for each view.
