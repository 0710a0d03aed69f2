package io.driftwood.bench.load;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts failures by kind and by shard. Messages that differ only in their numbers are of one kind. */
public final class Failures {
    private static final Pattern NUMBER = Pattern.compile("\\d+");
    private static final Pattern SHARD = Pattern.compile("shard (\\d{1,9})");
    private static final int LONGEST_KIND = 300;

    /** @param shard the first that the message names, or 0 */
    public record Cause(String kind, int shard, long failed) {}

    private final Map<String, Map<Integer, Long>> counts = new TreeMap<>();

    void add(String message, long count) {
        Matcher shard = SHARD.matcher(message);
        String kind = NUMBER.matcher(message.substring(0, Math.min(message.length(), LONGEST_KIND)))
                .replaceAll("N");
        add(new Cause(kind, shard.find() ? Integer.parseInt(shard.group(1)) : 0, count));
    }

    private void add(Cause cause) {
        counts.computeIfAbsent(cause.kind, _ -> new TreeMap<>()).merge(cause.shard, cause.failed, Long::sum);
    }

    void add(Failures other) {
        other.causes().forEach(this::add);
    }

    /** The commonest first. */
    List<Cause> causes() {
        List<Cause> causes = new ArrayList<>();
        counts.forEach((kind, shards) -> shards.forEach((shard, count) -> causes.add(new Cause(kind, shard, count))));
        causes.sort(Comparator.comparingLong(Cause::failed).reversed());
        return causes;
    }

    Map<String, Long> byKind() {
        Map<String, Long> kinds = new TreeMap<>();
        for (Cause cause : causes()) kinds.merge(cause.kind, cause.failed, Long::sum);
        return kinds;
    }

    int mostBytes() {
        return counts.entrySet().stream()
                .mapToInt(kind ->
                        8 + 3 * kind.getKey().length() + 12 * kind.getValue().size())
                .sum();
    }

    /** Each kind's text goes once, since every shard may be failing. */
    void write(ByteBuffer out) {
        counts.forEach((kind, shards) -> {
            byte[] text = kind.getBytes(StandardCharsets.UTF_8);
            out.putInt(text.length).put(text).putInt(shards.size());
            shards.forEach((shard, count) -> out.putInt(shard).putLong(count));
        });
    }

    /** Takes all that is left. */
    static Failures read(ByteBuffer in) {
        Failures failures = new Failures();
        while (in.hasRemaining()) {
            byte[] text = new byte[in.getInt()];
            in.get(text);
            String kind = new String(text, StandardCharsets.UTF_8);
            for (int left = in.getInt(); left > 0; left--) failures.add(new Cause(kind, in.getInt(), in.getLong()));
        }
        return failures;
    }
}
