# returning-nodes-confirm-during-founding: nodes that a salvage had left out confirmed writes until the new cluster had opened

**Status.** Fixed in 0.3.0.

**Found by** an independent check of salvages on real processes at `6d3f2db9`.

**How it showed.** Three stopped nodes came back during a founding that a pause had stretched. They confirmed hundreds of adds on each of three shards, and then set it all aside.

**Cause.** A node ignored the news of a successor that had not opened, since that may yet be abandoned, and its data be needed.

**Fix.** It keeps the data, but freezes, as an order would have it do. The new cluster also gives the news in answer to any frame of replication, which a node sends as it starts, and not only to an introduction.

**What is left** is [recovery-3](recovery-3.md): a node that has not heard yet is as good as cut off. Before any node has switched there is no news to give, since the salvage may still be cancelled. So the manual asks that the
missing nodes stay stopped until the command has ended.

**Test.** `SalvageTest.nodesThatComeBackBeforeTheNewClusterHasOpenedConfirmNothingAndKeepTheirData`, and the planted `latecomer-serves-during-founding`.

**Cost.** If a salvage is cancelled after a second plan, a node that had switched alone to the first freezes those that call it. Stop that node, and cancel again.
