# reader-loses-view-in-restart-with-break: a reader had two seconds to come back after a view server's restart

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the fixes to views and salvages.

**How it showed.** The server restarted, and a reader was cut off for 5 s more. Its view was older than `--keep`, and had been deleted. The manual allows a break of a minute.

**Cause.** A server does not know who was reading before it started, and held every view for only 2 s.

**Fix.** For a minute after a start, no view that was found ends for `--keep` alone. To hold them all for that long was rejected: on a full `--disk`, no view could be taken meanwhile. So after 2 s, a later view can still take the room of one whose reader is away.

**Test.** `ViewHostTest.andSoHasOneWhoseServerRestarts`.

**Cost.** Old views last up to a minute longer after a start.
