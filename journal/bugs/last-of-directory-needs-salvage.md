# last-of-directory-needs-salvage: a node that is lost while another is suspended takes a salvage

**Status.** Open.

**Found by** a reading of R9 beside the release at `8f28e373`, where `recover --gone` would have done. That release was not run again.

**How it shows.** One of three nodes is away for the grace period. Before it is back, a second is lost for good. The first then returns, so two of three are up, and one has every write.
`recover --gone` refuses, since the directory `has one member left`. It takes a salvage, which stops the cluster and its programs.

**Cause.** R9 drops the absent member C, so the voters are A and B. With B gone, A is the last member. A shard goes on from there in a new epoch, which the directory records. The directory has nobody to record its own ([salvage.md](../salvage.md)).
That was thought to need a directory of two, and so to be rare. R9 makes one whenever a node of three is away.

**Fix.** None was built. Each idea widens who may recover, or gives up a promise.

| idea | verdict |
|---|---|
| never suspend a member of a directory of three | A crash beside a dead zone would then stop the directory, which R9 is there to prevent. |
| keep C as a learner | A learner may have been promoted, and then B and C are a majority. So A and B could not recover without C, which is the same loss. |
| let A promote any placed node, on the operator's word | B's log does not name that node. If A is then lost and B returns, B's log proves just the same of B, and `recover` would say that nothing can be lost. |
| have the configuration name C as the only node that a last member may promote | Left to try. Both A and B would then need C's vote, so it sees both attempts. It changes a log record, and needs an argument for an old or empty disk on C. |

**Tests.** `GoneForGoodTest.evenIfItWasAwayForTheGracePeriod` is expected to fail. The test before it has a shorter absence, and passes.

**Cost.** None.
