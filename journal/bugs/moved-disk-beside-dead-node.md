# moved-disk-beside-dead-node: a node whose data was moved waits for a node that is dead

**Status.** Open.

**Found by** an independent check.

**How it showed.** Node 3 of three had been dead for 40 s, and the other two served. Node 2 was stopped, and started on a copy of its directory. No shard took a write in the next 65 s. Its log and `status` did say to remove `copied`.

**Cause.** `CopyGate` waits to hear from a majority of the directory's members, not counting its own node, but counting suspended ones. With three members that is both others. From reading, a directory of five with two members in a zone that is down waits in the same way.

**Fix.** None yet. Leave suspended members out of `CopyGate.partners`. The test passed in a trial of that. It was not kept, since it weakens F5, which guards against lost writes: one node's word would open the gate, and that node may itself be on a snapshot. That needs an argument first.

**Tests.** `RestartBesideAFaultTest.andThoughTheDataWasMovedToAnotherDisk`, which is expected to fail. The one before it restarts on the same disk, and passes.

**Cost.** None.
