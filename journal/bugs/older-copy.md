# older-copy: a record that an older program reads, and stores somewhere else, lacked what a newer one had added

**Status.** Fixed.

**Found by** an independent check of [older writers](../older-writers.md).

**How it showed.** A newer program sent a message with added fields. An older one passed it on, with `tx.receive` and `tx.send`. The commit removed the only whole copy, and the next stage got null, zero or empty.
To move a value to another key, list or field by its record did the same.

**Cause.** A write is merged with what it replaces, and these replace nothing. A record has no hidden state to say where it came from.

**Fix.** A record that is read with more than it has a place for is remembered, weakly and by identity, with its `Origin`. Wherever that very record is stored, it is merged with its origin, or the write is refused.
[The decision](../older-writers.md#a-record-that-is-stored-somewhere-else) has the options and the limits.

**Tests.** `OlderWritersTest.aMessageThatIsPassedOnKeepsItsAddedFields`, and the eight after it, which try each route and each refusal.

**Cost.** To read or store a record tests one empty table, and a read loads one counter. A record with a `float` or a `BigInteger` is also searched for digits that it lacks. None of this was timed.
