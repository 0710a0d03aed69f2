# two-drains-at-once: two drains were both accepted where only one could finish

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two `drain` commands at once left two of four nodes draining. Once a command was refused, and took effect all the same.

**Cause.** A command was checked against the committed map when it arrived, and its edit was applied later, to a map that other edits had changed. A resend of a drain that had been accepted was checked afresh, and could be refused.

**Fix.** `drain`, `undrain`, `maintenance`, `forget` and `finish-upgrade` are each one function from the map that is being edited to a new map and an answer. The other four had the same mistake. `undrain` and `maintenance` reported success for a node that was being forgotten, `forget` missed a node that came back while the edit waited, and `finish-upgrade` missed an older program that joined then. A drain of a node that is draining is accepted, and so is a second `forget` of an id. An address that has been forgotten is still refused, since it can't be told from a mistyped one. `recover` already compared its groups within the edit, and `evict` chooses and acts in one turn.

**Tests.** The five tests of `CommandsAtOnceTest` fail without the fix.

**Cost.** A refusal waits for the next edit of the map, which is 50 ms in a small cluster.
