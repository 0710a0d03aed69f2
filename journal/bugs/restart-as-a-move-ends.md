# restart-as-a-move-ends: a graceful restart in a move's last step leaves its shard waiting for a dead zone

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A zone died during a drain. The new voter, whose syncs took 150 ms, was restarted gracefully after it had appended the old voter's removal, but before it had acknowledged it. The shard had no leader, with three of four members up, until the dead node's `grace` ended, after about 29 s. With `--grace=10m` it still had none after a minute. Release c0f53b60 was not tried.

**Cause.** That of [restart-in-a-move-beside-zone](restart-in-a-move-beside-zone.md): a recovery counts a voter whose removal is not committed with the silent ones.
The first guess was that the leaving voter lacked the farewell. To send it one would not help, since it [must not count as having stayed](dropped-voter-returns.md).

**Fix.** The leader no longer begins that removal beside a dead voter. The other bug's file has the rule, and what it leaves open.

**Tests.** `FarewellTest.orWhileItSyncsTheOldVotersRemoval` fails without the fix. It waits for the removal, so it now suspends the dead node after 29 s, as a directory would.

**Cost.** As for the other bug.
