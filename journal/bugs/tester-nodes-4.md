# tester-nodes-4: a quiet shard was handed back to a node with a slow disk every four seconds

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Each write of the preferred node's disk took 0.5 s, and the shard was only read. Its term rose by two every 4 s, and reads stalled
for up to 210 ms each time.

**Cause.** A slow disk was known only by its lag, and a quiet log has none. The node won the election, and was silent until its term was synced, which
the voters did not wait for.

**Fix.** A group is handed back only to a node that acknowledged its latest entry within 300 ms. That is two syncs of 150, and a voter waits 100 to 200, so a quicker node keeps the lead within a few tries. Otherwise the leader times it
again with an empty entry, and status names the node. The first fix drew the line at 100 ms and said nothing, so a tester found that `status --check` failed for ever, with no reason, at 120 ms a write. The second drew it at 200, and another found that such a node takes 241 to acknowledge. The third drew it at 400, which let the bug back in at 190 ms a write.

Status at first missed the node in one sample of seven, since it left out one that was behind, as this is while it is being timed. It also went on to blame the next preferred node.

To remember failed hand-overs instead was considered, and not built. It would need no line, but it learns only by failing, and learns that the disk is quick again only by risking
another failure. Each stalls reads, and the test allows none. Each voter that may lead next would also have to learn for itself.

**Tests.** `SlowElectionTest.aQuietGroupIsHandedBackToItsPreferredNodeOnlyOnceThatDiskIsQuick` fails without the fix. `HandOverTest` has what status says.

**Cost.** Leaders are not balanced onto a node whose writes take over 150 ms, `status --check` fails meanwhile, and each such group logs an empty entry every 3 s.
