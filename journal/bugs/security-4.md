# security-4: one frame with chosen keys stopped a node for seconds

**Status.** Fixed.

**Found by** review.

**How it showed.** A WATCH frame whose tokens shared a hash took 2 to 4 s, and deposed its leader. Claims could do the same on every member.

**Cause.** Tables with a fixed hash, and keys that a client picks, were searched from end to end.

**Fix.** Waiters, watched slots, claims, locks and the links of a chain are in tables that keep colliding keys in a tree. Real objects count
as chosen keys too, since a client can pick among a million of its own.

**Tests.** `ChosenKeysTest`.

**Cost.** Those keys are boxed.
