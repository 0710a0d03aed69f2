package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.History;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Hand-made records. A line is {@code startMs-endMs load op outcome name=value...}. */
final class Script {
    private static final long EPOCH_US = 100_000_000;

    private Script() {}

    static List<Promise> broken(String lines) {
        return new Checker(0)
                .check(history(lines)).stream().map(Violation::promise).toList();
    }

    static History history(String lines) {
        AtomicLong ids = new AtomicLong();
        return new History(
                lines.lines().map(line -> call(ids.incrementAndGet(), line)).toList());
    }

    private static Call call(long id, String line) {
        String[] words = line.strip().split("[- ]+", 6);
        Map<String, String> named = new HashMap<>();
        for (String pair : words.length < 6 ? new String[0] : words[5].split(" ", -1))
            named.put(pair.split("=", 2)[0], pair.split("=", 2)[1]);
        long start = EPOCH_US + Long.parseLong(words[0]) * 1000;
        long end = EPOCH_US + Long.parseLong(words[1]) * 1000;
        return new Call(
                named.getOrDefault("who", "p"),
                id,
                words[2],
                words[3].replace('_', '-'),
                named.getOrDefault("key", "x"),
                Long.parseLong(named.getOrDefault("value", "0")),
                Long.parseLong(named.getOrDefault("expect", "0")),
                Long.parseLong(named.getOrDefault("result", "0")),
                CallOutcome.valueOf(words[4].toUpperCase(Locale.ROOT)),
                start,
                end,
                end - start,
                Integer.parseInt(named.getOrDefault("shard", "0")),
                named.getOrDefault("note", ""));
    }
}
