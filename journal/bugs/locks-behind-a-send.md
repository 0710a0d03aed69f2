# locks-behind-a-send: a commit held its locks while it waited behind a send

**Status.** Fixed.

**Found by** review.

**How it showed.** A transaction had prepared on another shard when an earlier send to its channel was turned down as full. Its deciding
write waited for that send, for up to its deadline, and others waited for its locks until its patience ran out. Each such abort doubles the
program's patience, up to 8 s.

**Cause.** `OrderedCommit` did not ask whether the commit held locks.

**Fix.** One that does waits for 100 ms at most, and then ends in a conflict, which lets them go. The next attempt waits before it takes
any.

**Tests.** `ChannelsTest.aTransactionGivesUpItsLocksRatherThanWaitLongBehindASend`.

**Cost.** A wait of between 100 ms and the patience now costs an attempt.
