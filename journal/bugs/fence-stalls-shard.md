# fence-stalls-shard: all the message leases of expired programs end in one step

**Status.** Open.

**Found by** an independent check.

**How it showed.** Four workers leased 16,000 messages each, and died. As they were fenced, another program's read of one long took 22 to 65 ms, against 3 ms otherwise.

**Cause.** `ChannelQueues.fenced` ends all of their leases in one record, at about 0.4 µs each. `LeaseTable.heldByAnyOf` also walks everybody's leases if an expired program has even one.

**Fix.** None yet. End a fenced holder's leases in slices, from an index by holder, as those that run out of time end. The fence already refuses the holder, so the delay is safe, but the messages' order must be kept. It changes what a log record does.

**Tests.** `LeasesTest.soDoThoseOfAProgramThatExpires`, which is expected to fail. In the one before it the leases run out of time, and it passes.

**Cost.** None.
