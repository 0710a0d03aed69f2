# closed-client-kept: every client that had been closed stayed on the Java heap

**Status.** Fixed.

**Found by** trying faults that users have reported against other systems.

**How it showed.** A job that connected and closed 300 times kept 384 KiB each time, and with it the application's class loader.

**Cause.** A static `Cleaner`'s action led back to the very object that it waited for.

**Fix.** Each client has a reference queue of its own, and uses none of the JDK's shared threads: see [A closed client](../blocked-loop.md#a-closed-client).

**Tests.** `SomebodyElsesJvmTest`.

**Cost.** None was measured.
