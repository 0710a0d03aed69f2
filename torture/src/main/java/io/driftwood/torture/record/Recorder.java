package io.driftwood.torture.record;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/** Appends to one process's file. Nothing is buffered, so a line that was written survives {@code kill -9}. */
public final class Recorder implements AutoCloseable {
    private static final AtomicLong IDS = new AtomicLong();

    private final String who;
    private final Clock clock;
    private final FileOutputStream file;

    public Recorder(Path directory, String who, Clock clock) {
        this.who = who;
        this.clock = clock;
        try {
            Files.createDirectories(directory);
            file = new FileOutputStream(directory.resolve(who + ".jsonl").toFile(), true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String who() {
        return who;
    }

    public Clock clock() {
        return clock;
    }

    public Entry begin(String load, String op, String key) {
        return new Entry(load, op, key);
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A call in progress. It belongs to one thread at a time. */
    public final class Entry {
        private final long id = IDS.incrementAndGet();
        private final String load;
        private final String op;
        private final String key;
        private long value;
        private long expect;
        private int shard;
        private String note = "";
        private long start = clock.nowUs();
        private long waited = -1;

        private Entry(String load, String op, String key) {
            this.load = load;
            this.op = op;
            this.key = key;
        }

        public Entry value(long sent) {
            value = sent;
            return this;
        }

        public Entry expect(long expected) {
            expect = expected;
            return this;
        }

        public Entry shard(int home) {
            shard = home;
            return this;
        }

        public Entry note(String text) {
            note = text;
            return this;
        }

        /** For something that is known to be worth a line only after it has begun. */
        public Entry since(long startUs) {
            start = startUs;
            return this;
        }

        /** A write is announced before it is sent, since its program may not live to say how it ended. */
        public Entry announce() {
            write(CallOutcome.PENDING, 0, start, 0);
            start = clock.nowUs();
            return this;
        }

        public void done(long result) {
            end(CallOutcome.DONE, result);
        }

        /** May be called again, when an unknown outcome becomes known. */
        public void end(CallOutcome outcome, long result) {
            long end = clock.nowUs();
            if (waited < 0) waited = end - start;
            write(outcome, result, end, waited);
        }

        private void write(CallOutcome outcome, long result, long end, long waitedUs) {
            StringBuilder line = new StringBuilder(256).append("{\"id\":").append(id);
            text(line, "who", who);
            text(line, "load", load);
            text(line, "op", op);
            text(line, "key", key);
            number(line, "value", value);
            number(line, "expect", expect);
            number(line, "result", result);
            text(line, "outcome", outcome.name().toLowerCase(Locale.ROOT));
            number(line, "start", start);
            number(line, "end", end);
            number(line, "waited", waitedUs);
            number(line, "shard", shard);
            text(line, "note", note);
            try {
                file.write(line.append("}\n").toString().getBytes(StandardCharsets.UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static void text(StringBuilder line, String name, String text) {
        if (text.isEmpty()) return;
        line.append(",\"").append(name).append("\":\"");
        JsonStringEncoder.getInstance().quoteAsString(text, line);
        line.append('"');
    }

    private static void number(StringBuilder line, String name, long number) {
        if (number != 0) line.append(",\"").append(name).append("\":").append(number);
    }
}
