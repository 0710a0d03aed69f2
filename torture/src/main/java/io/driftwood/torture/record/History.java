package io.driftwood.torture.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A record as the checks read it: the last word on each call, in order of their starts. */
public record History(List<Call> calls) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TAIL_BYTES = 32 << 10;

    public History {
        calls = calls.stream().sorted(Comparator.comparingLong(Call::start)).toList();
    }

    /** Reads every {@code .jsonl} file directly in the directories. */
    public static History read(List<Path> directories) {
        List<Call> calls = new ArrayList<>();
        for (Path directory : directories) {
            try (Stream<Path> files = Files.list(directory)) {
                for (Path file : files.toList()) {
                    if (file.toString().endsWith(".jsonl")) calls.addAll(readFile(file));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return new History(calls);
    }

    private static Collection<Call> readFile(Path file) throws IOException {
        return readLines(Files.newBufferedReader(file));
    }

    /** The last few hundred lines of a file that is being written, or nothing if there is none yet. */
    public static History readTail(Path file) {
        if (!Files.exists(file)) return new History(List.of());
        try (InputStream bytes = Files.newInputStream(file)) {
            bytes.skipNBytes(Math.max(0, Files.size(file) - TAIL_BYTES));
            BufferedReader in = new BufferedReader(new InputStreamReader(bytes, StandardCharsets.UTF_8));
            in.readLine(); // it may be the end of one
            return new History(List.copyOf(readLines(in)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Collection<Call> readLines(BufferedReader in) throws IOException {
        Map<Long, Call> calls = new HashMap<>();
        try (in) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                try {
                    Call call = parse(JSON.readTree(line));
                    calls.put(call.id(), call);
                } catch (JsonProcessingException e) {
                    // A killed program may leave its last line unfinished. Damage anywhere else voids the record.
                    if (in.readLine() != null) throw e;
                }
            }
        }
        return calls.values();
    }

    private static Call parse(JsonNode line) {
        return new Call(
                line.path("who").asText().intern(),
                line.path("id").asLong(),
                line.path("load").asText().intern(),
                line.path("op").asText().intern(),
                line.path("key").asText(),
                line.path("value").asLong(),
                line.path("expect").asLong(),
                line.path("result").asLong(),
                CallOutcome.valueOf(line.path("outcome").asText().toUpperCase(Locale.ROOT)),
                line.path("start").asLong(),
                line.path("end").asLong(),
                line.path("waited").asLong(),
                line.path("shard").asInt(),
                line.path("note").asText());
    }

    public History with(List<Call> more) {
        return new History(Stream.concat(calls.stream(), more.stream()).toList());
    }

    public List<Call> of(String load) {
        return calls.stream().filter(call -> call.load().equals(load)).toList();
    }

    public List<Call> of(String load, String op) {
        return calls.stream().filter(call -> call.is(load, op)).toList();
    }

    /** The calls of one load, for each of its objects. */
    public Collection<List<Call>> byKey(String load) {
        return of(load).stream()
                .collect(Collectors.groupingBy(Call::key, TreeMap::new, Collectors.toList()))
                .values();
    }
}
