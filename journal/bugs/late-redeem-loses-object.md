# late-redeem-loses-object: a ticket was spent for a scope that had closed

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program redeemed an object's only ticket inside try-with-resources, while the nodes were paused. `outcome()` said that the call was done, but its handle was closed, and the collector freed the object.

**Cause.** A late answer's handles went to the call's scope, open or not. The same held for `swapRef`, `compareAndExchangeRef`, `replaceRoot`, `allocate`, a map's `put` and `remove`, and a transaction's result.

**Fix.** `ResultHandles` keeps a result's handles apart from the scope. They join it only if it is still open once the answer has come and the caller has asked for `outcome()`. Otherwise they last until the JVM drops them. It is not enough to look at the scope when the answer comes, since that can be between the throw and the close. Nor do all late results wait for the JVM, or a program that waits inside its scope would leave garbage behind after every outage. A write to a named collection uses the same class, because the check of its root can be late after the write itself has been answered.

A `redeem` whose future was cancelled or timed out has nobody to give its handle to. The client then issues the same ticket again, and its own next redeem of that ticket waits for this. A swap or a removal cannot be taken back like that, since others may have seen it. So a caller who cancels one still gives up what it would have returned.

**Tests.** `LateAnswersTest`.

**Cost.** A late result that nobody asks for is garbage only after a collection of the program's JVM. A ticket that is put back lasts a day, whatever was left of its life, and another program that tries it in between is told that it is spent. A client that is embedded in another's loop, as in the simulator, cannot use the JVM's collector, so its late handles still close with their scope.
