# published-port-names-no-address: behind a published port, a refusal did not say which address was out of reach

**Status.** Fixed.

**Found by** trying faults that users have reported against other systems.

**How it showed.** A seed was reached through a container's published port, and the nodes advertised addresses that the caller could not reach. `status` said that all was well, and `connect` only that the directory was out of reach.

**Cause.** The client kept why it could not reach a seed, but nothing of the nodes that it learnt of from the map.

**Fix.** A join, a command and a call to a silent shard each name the group's nodes that the process has no connection to, and say so if one's name did not resolve or it turned the client away.
If none of its seeds is spelt as a node advertises itself, `status` also tries the coordinator's own address, and warns if that fails.

**Test.** `ClusterChoiceTest.aRefusalNamesTheAdvertisedAddressesThatAreOutOfReach`.

**Cost.** Such a `status` makes one more connection, and takes 3 s longer if that fails.
