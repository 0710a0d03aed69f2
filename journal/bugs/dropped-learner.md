# dropped-learner: a learner that was dropped just after a forced recovery stayed for ever

**Status.** Fixed.

**Found by** the simulator.

**How it showed.** A new member was being filled after a forced recovery when the shard was placed elsewhere. It kept its half copy, and its
node was never ready. If the shard was placed there again before the copy had gone, it never rejoined.

**Cause.** Its log still ended in the older epoch, so it could not go until it had been compared with the new one. Only a member that is
recovering is compared.

**Fix.** When a leader reports a configuration without it, it takes a new identity, as in a restart, and is then compared. The first
fix did so only if the shard was placed elsewhere; an independent check found the other case.

**Tests.** `DroppedLearnerTest` has both cases. Seed 872 of `SimulationTest` met the first.

**Cost.** None.
