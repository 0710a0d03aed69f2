package io.driftwood.backup;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a backup asks of one member, in the words {@code SHARD KIND TOKEN NUMBER...}. The token is the attempt's. A repeat gets the same answer. */
record BackupStep(int shard, Kind kind, long token, long... numbers) {
    static final int FETCH_SINCE_PROTOCOL = 12;

    enum Kind {
        /** To the member that is to be copied. */
        EXPECT(0),
        /** {@code MILLISECONDS}, to the leader: answers {@code index:i64 term:i32}. */
        CUT(1),
        /** To the leader: answers a {@code bool}, whether the shard has stood still since the cut. */
        RELEASE(0),
        /** {@code INDEX TERM CHUNK}: answers {@code hasBegun:bool isLast:bool}, and a list of the chunks from that one on that are ready. */
        READ(3),
        /**
         * {@code INDEX TERM CHUNK POSITION}, in place of {@link #READ} since {@link #FETCH_SINCE_PROTOCOL}. It can go on after the member's
         * restart, and is never refused. It answers {@code whyLost:string}, and if that is empty {@code file:i64 nextPosition:i64} and
         * what a read does.
         */
        FETCH(4),
        /** The copy is still wanted, though its next read must wait for its turn. */
        KEEP(0),
        END(0);

        private final int numbers;

        Kind(int numbers) {
            this.numbers = numbers;
        }

        String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    String words() {
        return shard + " " + kind.word() + " " + token
                + LongStream.of(numbers).mapToObj(number -> " " + number).collect(Collectors.joining());
    }

    static @Nullable BackupStep parse(List<String> words) {
        for (Kind kind : Kind.values()) {
            if (!String.join(" ", words)
                    .matches("\\d{1,5} " + kind.word() + "( \\d{1,18}){" + (1 + kind.numbers) + "}")) continue;
            return new BackupStep(
                    Integer.parseInt(words.get(0)),
                    kind,
                    Long.parseLong(words.get(2)),
                    words.stream().skip(3).mapToLong(Long::parseLong).toArray());
        }
        return null;
    }
}
