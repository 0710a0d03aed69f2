package io.driftwood.shard.activity;

import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.HotSpot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The most frequent of a stream of events, in a bounded table: Misra and Gries's algorithm, with weights, and with the median taken
 * from every score whenever the table fills, as in Anderson et al. (2017). Whatever has over 1 in 256 of the weight is kept.
 */
final class FrequentSpots {
    private static final int MAX_ROWS = 512;
    private static final int MAX_PROGRAMS = 16;

    /** M4: a program can choose among references, and this kind of map stays quick whatever they are. */
    private final Map<Long, Row> byId = new HashMap<>();

    private final List<Row> rows = new ArrayList<>();

    private static final class Row {
        final long id;
        final HotSpot.Event event;
        final Culprit where;
        final byte[] key;
        int[] programs = {};

        /** Since it last came into the table. */
        long count;

        long score;

        Row(long id, HotSpot.Event event, Culprit where, byte[] key) {
            this.id = id;
            this.event = event;
            this.where = where;
            this.key = key;
        }

        void note(int program) {
            for (int known : programs) if (known == program) return;
            if (programs.length == MAX_PROGRAMS) return;
            programs = Arrays.copyOf(programs, programs.length + 1);
            programs[programs.length - 1] = program;
        }
    }

    void add(HotSpot.Event event, Culprit where, Supplier<byte[]> key, int program, long weight) {
        long kind = ((long) where.field() << 16)
                | ((long) event.code() << 8)
                | ((long) where.part().code() << 1)
                | (where.wasReadWhole() ? 1 : 0);
        long id = where.object() ^ (kind * 0x9E3779B97F4A7C15L);
        Row row = byId.get(id);
        if (row == null) {
            if (rows.size() == MAX_ROWS) dropLowerHalf();
            row = new Row(id, event, where, key.get());
            byId.put(id, row);
            rows.add(row);
        }
        row.count += weight;
        row.score += weight;
        row.note(program);
    }

    private void dropLowerHalf() {
        long[] scores = new long[rows.size()];
        for (int i = 0; i < scores.length; i++) scores[i] = rows.get(i).score;
        Arrays.sort(scores);
        int kept = 0;
        for (Row row : rows) {
            row.score -= scores[scores.length / 2];
            if (row.score > 0) rows.set(kept++, row);
            else byId.remove(row.id);
        }
        rows.subList(kept, rows.size()).clear();
    }

    Stream<HotSpot> most(int count) {
        return rows.stream()
                .sorted(Comparator.comparingLong(row -> -row.count))
                .limit(count)
                .map(row -> new HotSpot(row.event, row.where, row.key, row.count, row.programs));
    }
}
