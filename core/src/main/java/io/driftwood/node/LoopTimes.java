package io.driftwood.node;

import io.driftwood.platform.TimeHistogram;
import io.driftwood.shard.ShardTimes;
import java.util.List;

/**
 * A loop's histograms. They go on counting, and any thread may read them.
 *
 * @param syncs those of the log that all its members share
 */
public record LoopTimes(int loop, TimeHistogram syncs, List<ShardTimes> shards) {}
