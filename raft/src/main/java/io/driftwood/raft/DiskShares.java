package io.driftwood.raft;

import io.driftwood.storage.DiskBudget;
import java.util.List;

/** S9. Tells a node's budget what its members need, and each of them how far its state may grow. */
final class DiskShares {
    private DiskShares() {}

    static void review(DiskBudget budget, List<Member> members) {
        budget.review(needs(members));
        // Half goes by size, so that one large state among small ones is not held to small steps.
        double halfBytes = budget.growthBytes() / 2.0;
        for (Member member : members) {
            double part = member.applier().checkpointBytes() / (budget.stateBytes() + 1.0);
            member.allowGrowth((long) (halfBytes / members.size() + halfBytes * part));
        }
    }

    /** No segment may be freed until every group has had its turn, and by then each has a larger checkpoint. */
    private static DiskBudget.Needs needs(List<Member> members) {
        long stateBytes = 0;
        long largestBytes = 0;
        long unlimitedBytes = 0;
        long growthBytes = 0;
        long overlapBytes = 0;
        long unappliedBytes = 0;
        for (Member member : members) {
            Applier applier = member.applier();
            Checkpointer checkpointer = applier.checkpointer();
            long nextBytes = Math.max(applier.checkpointBytes(), member.incomingBytes());
            stateBytes += nextBytes;
            largestBytes = Math.max(largestBytes, nextBytes);
            unlimitedBytes += checkpointer.unlimitedBytes(applier.machine());
            growthBytes += Math.max(0, nextBytes - checkpointer.currentBytes()) + checkpointer.savedBytes();
            overlapBytes = Math.max(overlapBytes, Math.min(nextBytes, checkpointer.currentBytes()));
            unappliedBytes += applier.unappliedBytes();
        }
        return new DiskBudget.Needs(
                stateBytes, largestBytes, unlimitedBytes, growthBytes + overlapBytes, unappliedBytes);
    }
}
