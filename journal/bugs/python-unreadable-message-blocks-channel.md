# python-unreadable-message-blocks-channel: one unreadable message kept a Python worker from all behind it

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of the clients under faults.

**How it showed.** A worker with a scope for each job got none of five jobs in ten seconds, and 1,804 errors.

**Cause.** The message's lease belonged to the scope, whose close put it back at the front.

**Fix.** Java's plain receive sets it aside, beyond the scope.

**Tests.** `test_an_unreadable_message_is_passed_in_later_scopes_too`.

**Cost.** As in Java, nobody gets that message for five seconds or more.
