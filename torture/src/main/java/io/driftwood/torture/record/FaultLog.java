package io.driftwood.torture.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Faults that somebody else made. Each line is {@code START END KIND [VICTIMS]}, with times in Unix seconds. */
public final class FaultLog {
    private FaultLog() {}

    public static List<Call> read(Path file) {
        List<Call> faults = new ArrayList<>();
        try {
            for (String line : Files.readAllLines(file)) {
                if (!line.isBlank() && !line.startsWith("#")) faults.add(parse(faults.size() + 1, line));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return faults;
    }

    static Call parse(int id, String line) {
        String[] words = line.strip().split("\\s+", 4);
        if (words.length < 3 || !(words[0] + " " + words[1]).matches("\\d+(\\.\\d+)? \\d+(\\.\\d+)?"))
            throw new IllegalArgumentException("'" + line + "' is not START END KIND, with times in Unix seconds");
        long start = microseconds(words[0]);
        long end = microseconds(words[1]);
        if (end < start) throw new IllegalArgumentException("'" + line + "' ends before it starts");
        // The victims are only a note, so that no fault from outside can excuse a late call.
        String victims = words.length > 3 ? words[3] : "";
        return new Call(
                "outside",
                id,
                LoadNames.FAULT,
                words[2],
                "",
                0,
                0,
                0,
                CallOutcome.DONE,
                start,
                end,
                end - start,
                0,
                victims);
    }

    private static long microseconds(String seconds) {
        return new BigDecimal(seconds).movePointRight(6).longValue();
    }
}
