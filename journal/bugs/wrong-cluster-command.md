# wrong-cluster-command: an operator's command went to another cluster, which had taken a node's address

**Status.** Fixed.

**Found by** `FoundingTest.aLocalClusterOnThePortOfANeighboursDeadNodeKeepsApart`, on a crowded machine.

**How it showed.** A node of one cluster was killed, and a second cluster started on its port. An `Operator` that was still connected to the first was then given the status of the second.
An `evict` or a `drain` would have gone the same way. Clusters with different credentials were not affected.

**Cause.** A command named no cluster. It goes to the supposed coordinator, and then to the seeds, and whoever was at those addresses answered. The release has the same frame.

**Fix.** `ASK` carries the id of the cluster whose map the client has, and a node of another drops it. A salvaged cluster takes its former ids too. A question for one address names none.

**Tests.** `FoundingTest.anOperatorsCommandNeverReachesAnotherClusterThatHasTakenTheAddresses`.

**Cost.** Eight bytes in a command. An `Operator` that outlives a restore must connect anew, as a program must. So must one that outlives a salvage, once a node that joined afterwards is the coordinator.
