package io.driftwood.shard;

import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RequestList;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * T2: how the requests before the one that is running have ended, in its frame and in its session's recorded replies. A reply is kept for as
 * long as the program may not have it (R5), which is as long as it needs to ask.
 */
final class EarlierOutcomes {
    private final List<Outcome> ofFrame = new ArrayList<>();
    private final TreeMap<Long, List<Outcome>> ofOthers = new TreeMap<>();
    private @Nullable ClientSession session;
    private int workBytes;

    void beginFrame(ClientSession of) {
        session = of;
        ofFrame.clear();
        ofOthers.clear();
    }

    void add(Outcome outcome) {
        ofFrame.add(outcome);
    }

    /** BUSY for one that it has no record of. */
    Outcome at(RequestPlace place) {
        List<Outcome> all = place.frame() == RequestPlace.SAME_FRAME
                ? ofFrame
                : ofOthers.computeIfAbsent(place.frame(), this::recorded);
        return place.index() < all.size() ? all.get(place.index()) : Outcome.BUSY;
    }

    /** {@link ClientSessions} has the layout. */
    private List<Outcome> recorded(long frame) {
        Writer copy = new Writer();
        if (session == null || !session.replies.copy(frame, copy)) return List.of();
        workBytes += copy.length();
        Reader reply = new Reader().wrap(copy.array(), 0, copy.length() - Integer.BYTES);
        List<Outcome> all = new ArrayList<>();
        for (Reader results = new Reader(); reply.hasMore(); ) all.add(RequestList.nextOutcome(reply, results));
        return all;
    }

    /** How much it has read since it was last asked. */
    int takeWorkBytes() {
        int bytes = workBytes;
        workBytes = 0;
        return bytes;
    }
}
