# operations-4: a new cluster joined its neighbour, and wiping it lost the neighbour's objects

**Status.** Fixed.

**Found by** review.

**How it showed.** A new cluster's first node had the address of a neighbour's dead node. The neighbour called it, and all the new nodes joined the neighbour.

**Cause.** A node with no map took one from any cluster that knew its address.

**Fix.** Each node has the name of its cluster in its settings, and takes its first map only from an answer that bears that name (F3). Local and embedded
clusters draw a name at random.

**Tests.** `BootstrapTest` (a neighbour, foreign seeds, a foreign disk), and `FoundingTest` on real processes.
On real nodes, the script that found it showed the bug on the old build, and passed on the new, once each.

**Cost.** `cluster` is a setting that every node needs. There is a new membership message.
