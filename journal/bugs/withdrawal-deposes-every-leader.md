# withdrawal-deposes-every-leader: withdrawing the old authority closed all connections between nodes at once

**Status.** Fixed in 0.3.0.

**Found by** torture's `new-credentials`, as soon as it changed them with no restart.

**How it showed.** Seed 470205, with `--nodes 4 --intensity 0.02`, on three crowded cores. At the manual's last step every group lost its leader within a second, and had none for two to three more. 2,730 calls with a deadline of 2 s failed.

**Cause.** Open connections went on with the certificates that they were made with. So each was closed in the second when that authority was withdrawn, and all the handshakes competed. A large cluster has hundreds of them for each node, however quiet its cores.

**Fix.** A node whose certificate is now from another authority closes each of its earlier connections with nodes, at a moment drawn from the next 10 s. The manual says to wait 15 s before the last step. To spread the closing at the withdrawal itself would keep a revoked certificate good for longer than guarantee 14 allows.

Programs' connections still close at the withdrawal. That costs their calls a handshake, and no election. To renew them early would cut off a program that has yet to be given the new authority.

The same run then had no election and no failed call at the withdrawal. One leader changed during the renewal, with no failed call. It still ended as broken, for two reasons that look like want of processor time: one transaction ran out of its deadline before any file had changed, and the new node took 12 s to start listening, which is all that the scenario gives it.

**Test.** `CredentialReloadTest.nodesMakeTheirConnectionsAgainBeforeTheOldAuthorityIsWithdrawn`.

**Cost.** A node that is given its new certificate before its peers trust that authority now loses them within 10 s, where it kept its open connections.
