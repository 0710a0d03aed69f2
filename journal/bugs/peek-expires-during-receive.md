# peek-expires-during-receive: a peek that was taken before a long receive was refused afterwards

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**Cause.** A transaction's time stands still while it waits for its first message, but a peek copied the deadline as it was taken.

**Fix.** A scope that shares a deadline asks for it at each call.

**Test.** `PeekAndExpectTest.aPeeksDeadlineMovesOnWithItsTransactionsAfterAWaitForAMessage`.

**Cost.** One small object more for each call on a collection.
