# second-order-on-empty-nodes: a second forced recovery went on from a log of two epochs back

**Status.** Fixed.

**Found by** seed 2074 of `RandomFaultsTest`, under a trial switch that dropped absent members. It was then scripted on the release, with no switch.

**How it showed.** A group on nodes 1, 2 and 3 was forced on without node 1, and confirmed writes in epoch 1. With all of those members down, it was forced again, onto three
empty nodes. Node 1 came back, and led epoch 2 from entry 127 of epoch 0. Every write of epoch 1 was gone.

**Cause.** Members never checked an order. They took the best log of whoever had answered, if its epoch was any lower than the order's, and waited only for the order's own
nodes. Those were named as allowed to be empty, so none had to know of epoch 1. The command did warn of a loss, but of the wrong one: "any later writes, acknowledged by
nodes [2, 3] alone".

**Fix.** No order can lose anything now ([salvage](../salvage.md)). A new epoch names an heir, and begins only if that node takes part with a whole log of the epoch just before.

**Tests.** `GoneMemberTest.emptyNodesDoNotTakeALogFromTwoEpochsBack`, which the planted bug `epoch-without-its-heir` fails.

**Cost.** None.
