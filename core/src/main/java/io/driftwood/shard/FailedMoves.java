package io.driftwood.shard;

import io.driftwood.wire.Limit;
import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.TreeMap;

/**
 * T4: the moves from this shard that left their objects where they were. Where an object is says nothing of how a move ended, since a
 * rival's move may have come next. Nearly all moves are made, so only the others are kept, and only the latest of those.
 */
final class FailedMoves {
    private final TreeMap<Long, MoveOutcome> byId = new TreeMap<>();

    /** Every move after this one that has failed is here. */
    private long forgottenThrough;

    void add(long id, MoveOutcome why) {
        byId.put(id, why);
        if (byId.size() > Limit.FAILED_MIGRATIONS.max())
            forgottenThrough = Math.max(forgottenThrough, byId.pollFirstEntry().getKey());
    }

    /** For a move that has begun, and is no longer waiting for its destination to save the copy. */
    MoveOutcome outcomeOf(long id) {
        return byId.getOrDefault(id, id <= forgottenThrough ? MoveOutcome.FORGOTTEN : MoveOutcome.MADE);
    }

    void write(Writer out) {
        out.i64(forgottenThrough).i32(byId.size());
        byId.forEach((id, why) -> out.i64(id).code(why));
    }

    void read(Reader in) {
        forgottenThrough = in.i64();
        for (int left = in.count(9); left > 0; left--) byId.put(in.i64(), MoveOutcome.read(in));
    }
}
