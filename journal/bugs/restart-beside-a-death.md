# restart-beside-a-death: a process that crashes beside a dead node leaves their shards waiting for an operator

**Status.** Open.

**Found by** an independent check on three real nodes, at `6d3f2db9`.

**How it shows.** One node is killed for good. Within `grace`, a second is killed, and started on its own disk. No shard takes a write until the first returns, or `recover --gone` is run. Nothing is lost.

**Cause.** Each start gives a replica a new identity, since its disk may be an old copy. So one voter of three is left, and a recovery waits for every possible member.

**What was tried.** A replica can resume its identity if its machine has not rebooted. The prototype ends this wait, but adds two ways to lose a confirmed write, so it was not built: see [resuming](../resuming.md).

**Test.** `FarewellTest.aMemberThatCrashesBesideADeadOneGoesOnWithTheThird` is expected to fail.
