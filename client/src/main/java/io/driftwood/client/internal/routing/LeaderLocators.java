package io.driftwood.client.internal.routing;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.RoundTrip;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LeaderLocator} for each shard in use, and what they learn together: one shard's silence means less when many
 * are silent.
 */
public final class LeaderLocators {
    private final ProgramLoop loop;
    private final ClusterMapCache maps;
    private final ByShard<LeaderLocator> locators = new ByShard<>();

    /** How many are searching for a leader. */
    int silent;

    /** The shard whose leader last seemed to have stopped. */
    @Nullable
    LeaderLocator latestStopped;

    /** Over all the shards. */
    final RoundTrip roundTrip = RoundTrip.toShard();

    public LeaderLocators(ProgramLoop loop, ClusterMapCache maps) {
        this.loop = loop;
        this.maps = maps;
    }

    public LeaderLocator open(int shard, LeaderLocator.Pinger pinger) {
        return locators.add(shard, new LeaderLocator(loop, maps, this, shard, pinger));
    }

    /** See {@link ClusterMapCache#unreached}. */
    public String unreached(int shard) {
        return maps.unreached(shard);
    }

    public boolean isSilent(int shard) {
        LeaderLocator locator = locators.find(shard);
        return locator != null && locator.isSilent();
    }

    /** How long the shard has been silent, or 0. */
    long silentNs(int shard) {
        LeaderLocator locator = locators.find(shard);
        return locator == null ? 0 : locator.silentNs();
    }

    int count() {
        return locators.all().size();
    }
}
