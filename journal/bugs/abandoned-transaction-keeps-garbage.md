# abandoned-transaction-keeps-garbage: a body that never completed kept all that it had read

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** An asynchronous body read an object, and waited for a future that never completed. Its caller timed out and closed the scope, but 100 unreachable objects were left after five cycles.

**Cause.** An attempt's root set was released only when its body's future completed.

**Fix.** `OpenBodies` refuses such a transaction soon after its deadline. It has one timer for each loop, since a timer for each transaction would keep them all in memory until their deadlines. It waits a tenth of a second more, so that a body whose read is refused at the deadline still reports why. A watch also lets go of a reading whose `equals` throws.

**Tests.** `TransactionFailuresTest.aBodyThatNeverEndsIsRefusedAndHoldsNothing`. The change to the watch has no test.

**Cost.** An asynchronous body that only read used to succeed however late it was, and is now refused, as the manual says. Each asynchronous attempt enters a set and leaves it.
