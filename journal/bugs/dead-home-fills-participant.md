# dead-home-fills-participant: doomed transactions took all of a healthy shard's places

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program kept starting transfers from a dead shard to a working one. Up to a quarter of another program's transfers, between two working shards, were refused at the limit of 4,096 prepared transactions.

**Cause.** A prepared transaction stays until its home answers or its program gives up, and all homes shared one limit.

**Fix.** From protocol 10, a home gets more transactions, locks or bytes only while it would leave as many free as it holds (`LockTable.checkShareFor`). A fixed quarter, as the outbox has, was weighed, but four dead homes would then take everything. The client still prepares while the home is silent.

**Tests.** `TableSpaceTest.aHomeThatNeverDecidesLeavesPlacesForOtherHomes`. The script passes.

**Cost.** One home can have only half of a participant's places.
