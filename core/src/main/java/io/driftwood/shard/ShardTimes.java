package io.driftwood.shard;

import io.driftwood.platform.TimeHistogram;
import io.driftwood.shard.activity.ContentionCounts;
import io.driftwood.shard.commit.HomeCopies;

/**
 * How long things have taken on one member of a shard, in all the terms in which it has led.
 *
 * @param reads for each READ frame, from its reaching the shard to its reply
 * @param writes the same for each WRITE frame
 * @param commits for each log entry, from its being proposed to its having been applied
 * @param copies how many reads were spared a trip to another shard
 */
public record ShardTimes(
        int shard,
        TimeHistogram reads,
        TimeHistogram writes,
        TimeHistogram commits,
        HomeCopies.Counts copies,
        ContentionCounts contention) {
    ShardTimes(int shard) {
        this(
                shard,
                new TimeHistogram(),
                new TimeHistogram(),
                new TimeHistogram(),
                new HomeCopies.Counts(),
                new ContentionCounts());
    }
}
