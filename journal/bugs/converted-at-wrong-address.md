# converted-at-wrong-address: a start at a wrong address deleted a converted directory's shards

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** A converted or restored directory was started once with a mistyped port. It gave up its shards, and then refused its right address. The cluster never opened.

**Cause.** The directory had the plan, but did not say whose it was. So the node took the address from its settings, found that the plan gave it nothing, and deleted its logs.

**Fix.** `FoundingDisk` saves the owner before the plan, in the record that every node has. The check that a node already makes then refuses any other address before a log is changed.

**Tests.** `ConversionStepsTest.aConvertedDirectoryRefusesAnotherNode`. The simulator's restores write the same record.

**Cost.** None.
