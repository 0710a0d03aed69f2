package io.driftwood.client.internal.rpc;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.wire.Refs;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a program has been promised about one named root: see {@link RootDelegations}. Any thread may use it. */
public final class Delegation {
    public final String name;
    public final byte[] utf8;
    public final long object;
    public final long key;

    /** Run on a loop when a check has failed. That may have been of other roots too. */
    public volatile Runnable onDoubt = () -> {};

    /** Whether {@link OpenRoots} is to go on checking it. */
    public volatile boolean isHeld;

    /** Every grant stays true, so threads may overwrite each other's. */
    volatile @Nullable Grant grant;

    /**
     * The root points to the object until each of these shards has noted more recalls than this.
     *
     * @param program it is void after a rejoin, which may be to a cluster that counts its recalls afresh
     */
    record Grant(RecallsSeen program, long recalls, BitSet shards) {}

    public Delegation(String name, byte[] utf8, long object) {
        this.name = name;
        this.utf8 = utf8;
        this.object = object;
        key = Refs.claimOnRoot(utf8);
    }

    public static String describe(List<Delegation> roots) {
        return "the collection '"
                + String.join("' or '", roots.stream().map(root -> root.name).toList()) + "'";
    }

    static CallFailure deleted(List<Delegation> roots) {
        for (Delegation root : roots) root.onDoubt.run();
        return new CallFailure(
                CallFailure.Kind.CLOSED, describe(roots) + " has been deleted: its root no longer points to it");
    }
}
