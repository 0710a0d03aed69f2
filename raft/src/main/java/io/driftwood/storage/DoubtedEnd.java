package io.driftwood.storage;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * S12. Remembers a start that found the {@link EndRecord} torn, and no batch in the log that it could have named. A power cut
 * leaves that if it tears a small batch together with its copy, and then nothing was acknowledged. But so does damage to both files, which
 * takes a batch that was. No power cut may count as a lost disk, so this counts only where a group would go on without another disk too.
 */
final class DoubtedEnd {
    private static final int MAX_KEPT = 16;

    private boolean isRaised;
    private List<Long> laterStarts = List.of();

    void raise() {
        isRaised = true;
        laterStarts = List.of();
    }

    /** Returns whether there is anything new to save. */
    boolean noteStart(long incarnation) {
        if (!isRaised || laterStarts.contains(incarnation)) return false;
        laterStarts = Stream.concat(Stream.of(incarnation), laterStarts.stream())
                .limit(MAX_KEPT)
                .toList();
        return true;
    }

    boolean standsUnless(LongPredicate hasCaughtUp) {
        return isRaised && laterStarts.stream().noneMatch(hasCaughtUp::test);
    }

    /** Nothing at all, unless there has been a doubt. */
    byte[] encode() {
        Writer out = new Writer();
        if (isRaised) out.list(laterStarts, (each, to) -> to.i64(each));
        return out.toArray();
    }

    void decode(Reader in) {
        isRaised = in.hasMore();
        laterStarts = isRaised ? in.list(Reader::i64) : List.of();
    }
}
