# tester-exit-3: a JVM waited for ever to put a message back into a cluster that was gone

**Status.** Fixed.

**Found by** a tester. It came with the fix of [cut-off-exit](cut-off-exit.md).

**How it showed.** A program connected with `Driftwood.connect(cluster.options())` to an embedded cluster, gave up some receives, and returned from `main`. 3 of 8 such JVMs never exited.

**Cause.** The cluster's shutdown hook deleted it while the client's was putting messages back. To the client that was only silence. Nor did it heed a refusal: it waited as well for a cluster that had been replaced or restored, or that no longer took its credentials.

**Fix.** An embedded cluster tells the JVM's clients that it is being deleted (`Operator.announceDeletion`), and they wait no more. A close that is past its 30 s also ends once every node in its map has refused it, or answered for another cluster, since its own last answered. It asks on connections of its own, since another cluster hangs up on the program's key before it answers.
One that is silent may be its own and come back, so it still waits if any is. And a successor does not repeat a question about a take that the shard calls a bad argument.

**Tests.** `UnattendedCloseTest.norForAnEmbeddedCluster...`, `norForOneThatHasBeenReplaced` and `norIfEveryNodeRefuses...` fail without the fix, as does `UnansweredTakesTest.aQuestionThat...`.

**Cost.** The messages are then only printed, even if the old cluster is later brought back, or the program's token file replaced. The API gains `announceDeletion`.
