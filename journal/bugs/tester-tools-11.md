# tester-tools-11: the refusal of an old data directory advised emptying it

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A node refused a directory of format 3, and said to give it an empty one to refill from the others. In an upgrade no other node can
do that, so to follow it everywhere discards the data.

**Cause.** The words were for one stray node.

**Fix.** It says to keep the directory, and names the manual's section.

**Tests.** Only words changed.

**Cost.** None.
