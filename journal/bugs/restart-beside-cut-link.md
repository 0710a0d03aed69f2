# restart-beside-cut-link: a restart beside a cut link leaves every group without a leader

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The link between nodes 1 and 2 of three had been down for 40 s, and every shard served. Node 3 restarted at once on its own disk, and reached both others. No group had a leader for the 65 s that were watched. They served once the link was mended.

**Cause.** Node 3's new identity can't vote, and the two old voters can't reach each other, since replication is never relayed (`NodeContext.linkTo`). From reading, only node 3 has all three reports, and `RecoveryDecision.canElect` takes two live identities for a possible election, so no recovery begins.

**Fix.** A member that is asked for a report by one that is no voter takes that one as its bridge. Until the bridge is a voter, the group's messages for a partner whose own link is silent go through it (R12). The two old voters then elect a leader as usual, and add the third.
No rule of elections or recovery changes. Those already allow for messages that are lost, late, repeated or out of order, and a message names its sender itself.

To use the router's relays was not tried. They are within a budget of packets that is made for small frames, and run on the main loop. To leave the bridge up for good would put every dead node's heartbeats on a third.

**Tests.** `RestartBesideAFaultTest.andThoughItIsNot` fails without the fix. The simulator's scene `stop-beside-absence` has the same restart, and catches the planted bug `no-bridge`.

**Cost.** One message in protocol 10, so the bug stays until an upgrade is finished. A link takes 2 s to count as silent.
