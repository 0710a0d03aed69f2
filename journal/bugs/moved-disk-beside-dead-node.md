# moved-disk-beside-dead-node: a node whose data was moved waits for a node that is dead

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Node 3 of three had been dead for 40 s, and the other two served. Node 2 was stopped, and started on a copy of its directory. No shard took a write in the next 65 s. Its log and `status` did say to remove `copied`.

**Cause.** `CopyGate` waits to hear from a majority of the directory's members, not counting its own node, but counting suspended ones. With three members that is both others. From reading, a directory of five with two members in a zone that is down waits in the same way.

**Fix.** The gate also opens when a node that is a running voter of the directory has answered, and so have all the other voters of its configuration, but for the copy. A member is a voter only if a leader has added it since its process started (R4). So it is not a copy that was put back together with this one, which is what F5 is there to catch. The copy's logs are marked as old, as before, and each group still makes its own proof.

An earlier trial left suspended members out of `CopyGate.partners`. It was not kept: one node's word would have opened the gate, though that node had just been started on a snapshot.

If the other node restarts too before the copy has heard it, nobody can tell the two cases apart. The copy then waits, and says to remove `copied`.

**Tests.** `RestartBesideAFaultTest.andThoughTheDataWasMovedToAnotherDisk` fails without the fix. `aCopyDoesNotGoOnByTheWordOfOneNodeThatHasRestartedToo` catches the planted bug `copy-trusts-a-restarted-node`.

**Cost.** None.
