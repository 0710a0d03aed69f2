package io.driftwood.convert;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.node.SavedCluster;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every directory of a cluster is to do. It is made once, by the {@link ConversionPlanner}, and has the new cluster's secret.
 *
 * @param format the version that the directories are in
 * @param looseEnds those of all the chosen copies
 */
record ConversionPlan(int format, FoundingPlan founding, List<Share> shares, LooseEnds looseEnds) {
    /**
     * One directory's part.
     *
     * @param guard as in its {@link Survey}
     * @param chosen those of its copies that have the state which their shard goes on from
     */
    record Share(long guard, String address, List<Chosen> chosen) {}

    record Chosen(int shard, long lastIndex) {}

    @Nullable
    Share shareOf(long guard) {
        return shares.stream().filter(share -> share.guard == guard).findFirst().orElse(null);
    }

    /** Whether a directory with this owner is of the cluster that this plan founds. */
    boolean hasMade(@Nullable SavedCluster owner) {
        return owner != null && owner.map().cluster() == founding.map().cluster();
    }

    void write(Writer out) {
        founding.write(out.i32(format));
        out.list(
                shares,
                (share, to) -> to.i64(share.guard)
                        .string(share.address)
                        .list(share.chosen, (each, into) -> into.i32(each.shard).i64(each.lastIndex)));
        looseEnds.write(out);
    }

    static ConversionPlan read(Reader in) {
        return new ConversionPlan(
                in.i32(),
                FoundingPlan.read(in),
                in.list(share ->
                        new Share(share.i64(), share.string(), share.list(each -> new Chosen(each.i32(), each.i64())))),
                LooseEnds.read(in));
    }
}
