# tester-raft-1: an old order to force a group on was used again, with nobody asked

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A group was forced on to two nodes, and confirmed a write. In a later power cut one lost its log, and the other came back on a copy
from before the forcing. The group forced itself a second time, in the same epoch, from the old log. So it did if both lost their logs and the third node returned.

**Cause.** The order stays in the map. The fix of [operations-7](operations-7.md) asked the members whether the epoch had begun, which is just what a lost or old disk forgets.

**Fix.** The order names each process that had no whole copy when the command was given, as an order to start empty already did. Any other copy that is not whole
stops it. A process does not forget that it has taken part, and the names leave the map once the epoch has a leader. The command knows when an order has lapsed, and then gives
a new one. That also holds if only some of the nodes of an empty start have restarted, where it used to say that the group was recovering by itself.

If every copy is whole and from before the epoch, the order is still used. For an epoch that had begun that takes two old disks or more, which no recovery can tell from none.

**Tests.** `OldOrderTest`, whose two cases fail on the old code. The tester's script exits with 0 in both of its cases, run once each. The tests of `raft` now name the processes in their orders, as the directory does.

**Cost.** If a node with no whole copy restarts between the command and the election, the command must be repeated, which takes another epoch. [That has been fixed since](recovery-1.md). No format has changed.
