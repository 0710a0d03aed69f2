# reconnecting-reader-loses-view: a break of a second lost a reader its view

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** A report was well within `--hold` when its connection was reset. Its view, which was older than `--keep`, was deleted.

**Cause.** A reader was forgotten as its link closed.

**Fix.** Unless it has said that it is leaving, its view counts as read for a minute after it was last heard, as for one that is only silent. The two seconds that readers have after a restart use the same rule, so that an `open` no longer cuts them short.

**Test.** `ViewHostTest.aReaderWhoseConnectionBreaksHasAMinuteToComeBack`.

**Cost.** A reader that dies holds its view, and its room, for a minute.
