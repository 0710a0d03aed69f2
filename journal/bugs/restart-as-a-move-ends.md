# restart-as-a-move-ends: a graceful restart in a move's last step leaves its shard waiting for a dead zone

**Status.** Open.

**Found by** an independent check.

**How it showed.** A zone died during a drain. The new voter, whose syncs took 150 ms, was restarted gracefully after it had appended the old voter's removal, but before it had acknowledged it. The shard had no leader, with three of four members up, until the dead node's `grace` ended, after about 29 s. With `--grace=10m` it still had none after a minute. Release c0f53b60 was not tried.

**Cause.** This is from reading the code. It is a gap in the fix of restart-in-a-move-beside-zone. `FarewellSender` tells only the members of the latest configuration, so the leaving voter has no voucher. `ProvenCopies.hasStayed` counts that voter as having stayed, and `isVouchedFor` needs a voucher from everyone who has. Only `pledgeIfStranded` ends the wait.

**Fix.** None was tried. One idea is to send the farewell to the voters of the committed configuration too.

**Tests.** `FarewellTest.orWhileItSyncsTheOldVotersRemoval` is expected to fail. `orOnceItHasAcknowledgedTheOldVotersRemoval` stops the voter a little later, and passes.

**Cost.** None.
