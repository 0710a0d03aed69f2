# python-unreadable-message-is-lost: a commit acknowledged a message that Python could not decode

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, which tried the release as a new user would.

**How it showed.** `tx.receive` raised, since an `Enum` lacked a constant. The body caught that, as the manual says, and the commit removed the message.

**Cause.** The gateway checked only the record's name, and counted the message as received. Python decoded it afterwards.

**Fix.** The gateway calls the client's own receive, whose decoding step offers the message to Python and waits for its verdict. Any failure to decode is an `UnreadableMessageError`, for a lease too. See [Python's values and calls](../python-by-declaration.md).

**Tests.** `test_an_unreadable_message_stays_and_later_receives_pass_it` and `test_a_leased_message_that_cannot_be_read_says_so`.

**Cost.** One more line through the pipe, which nobody waits for.
