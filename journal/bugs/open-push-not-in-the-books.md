# open-push-not-in-the-books: the simulator took what an open push held for garbage

**Status.** Fixed.

**Found by** the simulator: seed 269 at `a7269df9`, the only one of the first 1,000.

**How it showed.** "garbage outlived three partial cycles: 5:324:1", in a clean outage of shard 1.

**Cause.** The books were wrong, not the collector. One push onto the stack had been open for 1.2 s of its 2. The object was in one root set, of a loop that was waiting for leases of blanks.
An open transaction rightly holds what it has read. The other workloads tell the oracle what theirs may hold, and `StackWorkload` told it nothing.

**Fix.** While a push is open, the links from three below the top that it saw to one above are excused. So they are, until the outage ends, if an attempt that had placed its link has failed, since its request may be unresolved (T1).
The books know a link by its depth, so depths now begin at a number that no other object has. That drew the seeds anew.

**Tests.** With depths from 0, which keeps the schedule, seed 269 has the same cycles and passes. Nobody else has checked this change.

**Cost.** The check of garbage no longer notices a push that is open for too long, which is how [peek-waits-at-a-lost-blank](peek-waits-at-a-lost-blank.md) was found. That has a check and a scene of its own.
