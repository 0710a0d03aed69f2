package io.driftwood.storage;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest processes since whose start this disk has lost nothing. It is a record of the log, so that it can't outlive
 * the entries that it speaks for (R4).
 */
final class IntactStarts {
    private static final int MAX_KEPT = 16;

    final DoubtedEnd doubtedEnd = new DoubtedEnd();

    private List<Long> incarnations = List.of();

    boolean contains(long incarnation) {
        return incarnations.contains(incarnation);
    }

    void add(long incarnation) {
        doubtedEnd.noteStart(incarnation);
        incarnations = Stream.concat(Stream.of(incarnation), incarnations.stream())
                .limit(MAX_KEPT)
                .toList();
    }

    void clear() {
        incarnations = List.of();
    }

    byte[] encode() {
        Writer out = new Writer().list(incarnations, (each, to) -> to.i64(each));
        doubtedEnd.encode(out);
        return out.toArray();
    }

    void decode(Reader in) {
        incarnations = in.list(Reader::i64);
        doubtedEnd.decode(in);
    }
}
