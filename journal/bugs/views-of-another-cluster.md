# views-of-another-cluster: a command or a program took another cluster's view for its own

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** With `DRIFTWOOD_VIEWS` left naming staging, `views take --keep --seeds trial@…` kept a view of staging. A Python program of trial got staging's orders, and so would `asOf` in Java.

**Cause.** The server's name won over that of the seeds. `asOf` opened a named map in whatever view it was given.

**Fix.** A command sends the server the name of the cluster that it is for, and the server, which also knows that cluster's id, refuses any other. To compare the two names in the command, as was proposed, would refuse
seeds that give the id. If the seeds have no name, the cluster is asked. Only `--views NAME@…`, with no `--seeds` or `--dir` beside it, overrides the variables. `Schema.asOf` and every call of a map that takes a view compare the clusters' ids.
`HeapViews.of` ties a server to a client's cluster, for the gateway.

The first version refused a command that gave an id, while the server had no view and so knew none. The cluster is then asked for its name. With no seeds to ask, the server's own name is used, unchecked.

**Test.** `ViewsTest.anotherClustersViewIsNotTakenForOnesOwn`, and `ViewServerTest` for the commands.

**Cost.** A view from before a restore or a salvage is another cluster's too, so it is read through its own `heap()`.
