package io.driftwood.founding;

import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;

/**
 * A state of a shard: the log that a node has of it. All of the log counts, whether or not the node knew it to be committed.
 *
 * @param end the log's last entry
 */
public record ShardCopy(int shard, int node, LogPosition end) {
    /** The one that a full-restart recovery would go on from. If any of them has a confirmed write, so has this one. */
    public static ShardCopy best(Collection<ShardCopy> copies) {
        return Collections.max(
                copies,
                Comparator.comparing(ShardCopy::end, LogPosition.ORDER)
                        .thenComparing(ShardCopy::node, Comparator.reverseOrder()));
    }

    public void write(Writer out) {
        end.write(out.u16(shard).i32(node));
    }

    public static ShardCopy read(Reader in) {
        return new ShardCopy(in.u16(), in.i32(), LogPosition.read(in));
    }
}
