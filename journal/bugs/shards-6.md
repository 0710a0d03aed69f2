# shards-6: the order of a transaction's writes decided whether it was an error

**Status.** Fixed.

**Found by** review.

**How it showed.** Setting a long in 600 objects of 8 KB committed if their shard was the home, and was over the limit on rewritten bytes if
it was a participant.

**Cause.** Before-images counted as rewrites, though they have a limit of their own, on locked bytes.

**Fix.** They count towards the frame's share of the turn, and the locked bytes, and no longer towards the request's rewrites.

**Tests.** `LargeObjectWritesTest.aParticipantSetsALongInManyPages`.

**Cost.** One prepare can now copy 8 MiB in a turn, where it was 4.
