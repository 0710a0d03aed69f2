# disk-lost-in-conversion: one lost disk left a converted cluster with only a salvage

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** Two nodes of three applied a plan, and the third disk was lost. A new plan with `--without` was applied with no error, but the cluster never opened.
`recover` and `salvage` offered to lose a whole shard, of which `format-7` had two copies.

**Cause.** Each shard was converted on one node alone. `apply` ignored the new plan. `convert --dir` resumed a plan whose directory had gone, and
`plan` ignored `--without` for a node whose survey was still there.

**Fix.** A survey has a digest of each copy's description, and every member whose digest is the chosen copy's converts the shard. To compare the logs' ends was the first
idea, but a stop often leaves a last entry that changes nothing on one member alone. A node that `--without` names is never given a shard. `apply` and `convert --dir` refuse to go
on with a plan that no longer holds, and name `convert undo`. So do `recover` and `salvage` while a cluster is being founded.

After a kill under load, the latest state may still be on one node alone. If that disk is lost, the way on is `undo` and a conversion with `--without`, which loses nothing.
So it is if the lost disk is that of the node which begins the new directory. On real processes, one run that lost that disk had every field after `undo` and a new conversion, and one that lost another had them after `recover`.

**Tests.** In `ConversionStepsTest`: `afterAnyChangeALostDiskIsLeftOutOrTheOperatorIsSentBack`, `eachShardIsConvertedOnSeveralDisks` and `aNodeThatIsLeftOutIsGivenNoShardThoughItWasSurveyed`.

**Cost.** A survey also describes each copy, and a node builds up to three times as many shards. That was not timed. A survey of the release before must be made again.
