# dropped-learner: a learner that was dropped just after a forced recovery stayed for ever

**Status.** Fixed.

**Found by** the simulator.

**How it showed.** A new member was being filled after a forced recovery when the shard was placed elsewhere. It kept its half copy, and its
node was never ready.

**Cause.** Its log still ended in the older epoch, so it could not go until it had been compared with the new one. Only a member that is
recovering is compared.

**Fix.** It takes a new identity, as in a restart, and is then compared.

**Tests.** `SimulationTest`, whose seed 872 met it. There is no scripted test.

**Cost.** None.
