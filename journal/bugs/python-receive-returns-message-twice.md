# python-receive-returns-message-twice: a pause of five seconds made `scope.receive` return a message twice

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of the clients under faults.

**How it showed.** A channel's only consumer made 3,001 receives of 3,000 messages, and had neither died nor expired.

**Cause.** It took a timed lease, and returned the message even if the acknowledgement failed.

**Fix.** It is now Java's plain receive, whose lease has no time, and whose acknowledgement is sent until it is answered.

**Tests.** `test_a_message_comes_once_however_long_it_takes_to_reach_its_caller` and `test_a_message_that_was_returned_is_gone_though_its_program_closes_at_once`.

**Cost.** None.
