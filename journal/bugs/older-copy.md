# older-copy: a record that an older program reads, and stores somewhere else, lacks what a newer one had added

**Status.** Open.

**Found by** an independent check of [older writers](../older-writers.md).

**How it showed.** A newer program sent a message with added fields. An older one passed it on, with `tx.receive` and `tx.send`. The commit removed the only whole copy, and the next stage got null, zero or empty.
To move a value to another key, list or field by its record does the same.

**Cause.** A write is merged with what it replaces, and these replace nothing. A record has no hidden state to say where it came from.

**Fix.** None yet. A transaction could remember each record that it has decoded, by identity, and encode that very one over its origin. That would cover neither a changed copy, nor a nested value, nor calls on a scope, so it was not built.
What covers them all is to refuse the removal: a message or value that has more than the program knows of could be acknowledged or removed only by a call that says that it is meant to go. That stops every older consumer during a deploy, and needs a decision.
Until then, the manual says to pass a message on with `Message.asDraft`, and to move a value by its handle.

**Tests.** `OlderWritersTest.aMessageThatIsPassedOnKeepsItsAddedFields` is expected to fail. `itDoesIfItIsPassedOnAsADraft` shows the way round.

**Cost.** None.
