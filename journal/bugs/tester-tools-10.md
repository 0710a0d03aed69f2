# tester-tools-10: two processes with one address went unnoticed

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A node was started from a copied configuration, with another's `advertise`. The coordinator made eight maps a second, and status
said that all was well.

**Cause.** Any process was taken for the node at its address, as a restart must be.

**Fix.** A process that has been displaced and speaks again, four times running, is a twin. Status says so, and the map is left as it is meanwhile.
Which is the right one can't be told from a heartbeat: if that dies, the other counts as the node, whose copies status then shows as missing.

**Tests.** `SharedAddressTest.theStatusSaysSoAndTheMapRests` fails without the fix.

**Cost.** None.
