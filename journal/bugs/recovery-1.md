# recovery-1: a forced recovery that a restart cut short had to be forced again

**Status.** Fixed.

**Found by** `RandomFaultsTest`, at seed 646, once its operator was strict ([tester-raft-3](tester-raft-3.md)).

**How it showed.** Two of three members were gone, and the group was forced on with two empty nodes. They restarted before they had the new
epoch's first entry, and the group waited for an operator again.

**Cause.** An order names processes, so that it is used only once ([tester-raft-1](tester-raft-1.md)). After a restart an empty node could
not show that it still had the disk of the process that was named.

**Fix.** The log lists the latest 16 processes since whose start it has lost nothing (`IntactStarts`), and any loss clears the list. A node
that finds the named process there marks its copy as kept for that epoch, and such a copy counts as a whole one ([the
argument](../../raft/README.md#where-this-is-not-raft-and-why-that-is-safe)). So does a survivor's that is set aside as it joins. A
disk that is really lost meanwhile still stops the order, as it must.

**Tests.** `InterruptedOrderTest` cuts the power at every stage of four kinds of order, and `NewMemberTest` has the case that was the known
bug. They fail without the fix. `RandomFaultsTest` no longer excuses the new members, and passes seed 646.

A tester found it on real processes too, in a `recover --gone` that lost nothing. That run now goes on by itself.

**Cost.** One record of up to 164 bytes in each segment of the log, in disk version 5. A recovery's report has two fields fewer.
