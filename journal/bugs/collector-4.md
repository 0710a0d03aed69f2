# collector-4: a channel whose last receive was given up was never collected

**Status.** Fixed.

**Found by** review.

**How it showed.** A channel and its answer stayed for ten cycles, with no scope open and no root.

**Cause.** A take was made for a receive that had gone, and the client held the message and the channel for a next receive that could not come.

**Fix.** No such take is made. A message from one that had left already goes back once the scope of the handle on the channel has closed, and the client then lets go ([client-4](client-4.md)).

**Tests.** `AbandonedReceiveTest`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** None beyond that.
