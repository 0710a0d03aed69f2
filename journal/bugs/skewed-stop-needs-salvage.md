# skewed-stop-needs-salvage: nodes that were stopped in turn needed a salvage, with two whole disks of three

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Three nodes were stopped one after another, and the last never returned. `recover --gone` refused, since the directory had one member left. `RecoverCommandTest` had met the same race, and only the test had been changed.

**Cause.** As in [pause-beside-a-stop](pause-beside-a-stop.md): R9 dropped the first node from every group as the second stopped.

**Fix.** A stop drops nobody ([farewells.md](../farewells.md)). A node that has been away for the whole grace period is still suspended, however it ended. If one of the other two is then lost for good, the directory still needs a salvage.

**Tests.** `RecoverCommandTest.allAreStoppedInTurnAndTheLastNeverReturns` fails without the fix. `allAreStoppedAtOnceAndOneNeverReturns` makes the stop that the changed test used to make.

**Cost.** As for pause-beside-a-stop.
