# tester-ops5-1: a loss under disk version 4 did not count after the upgrade, so a lost field was read as another

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** `Port(name)` gained `berths`, and the roots' shard was forced on without that declaration, under disk version 4. After the upgrade `Port(name, debt)` was accepted,
and a port with 12 berths had a debt of 12. The guards for [damaged maps and lists](../../docs/operating/recovery.md#repairing-the-data-after-a-salvage) were off too.

**Cause.** Programs know of a loss by the map's having evicted someone (H5). Version 4 evicted nobody, and its map is just like one after a recovery that lost nothing.

**Fix.** A shard's configuration does tell: it is in a later epoch, and has no fork in the first. The coordinator sees every shard's, as a witness (F6). If one is so, it
counts that as a loss, by evicting program 1, which was of that time. That also mends a cluster that was upgraded earlier.

It takes until the coordinator has heard from one of that shard's nodes, and a program has the new map. So the manual says to start programs only once `status --check` passes.

**Tests.** `OldLossTest.aRecoveryThatKeptNoRecordCountsAsALoss` fails without the fix. Its other case has a recovery that is known to have lost nothing.
The tester's script, which upgrades real processes, now ends with the `DeclarationException`.

**Cost.** A recovery under version 4 that lost nothing counts as a loss too. So `declareAfterRecovery` may be asked for once, and `find` checks each entry.
