package io.driftwood.shard;

import io.driftwood.platform.TimeHistogram;

/**
 * How long things have taken on one member of a shard, in all the terms in which it has led.
 *
 * @param reads for each READ frame, from its reaching the shard to its reply
 * @param writes the same for each WRITE frame
 * @param commits for each log entry, from its being proposed to its having been applied
 */
public record ShardTimes(int shard, TimeHistogram reads, TimeHistogram writes, TimeHistogram commits) {
    ShardTimes(int shard) {
        this(shard, new TimeHistogram(), new TimeHistogram(), new TimeHistogram());
    }
}
