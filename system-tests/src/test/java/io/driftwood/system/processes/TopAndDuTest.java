package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.client.Driftwood;
import io.driftwood.client.RefusedException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.system.Commands;
import io.driftwood.wire.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An operator finds a program's contention and its largest type, on a cluster with TLS. */
class TopAndDuTest extends ClusterCase {
    @HeapName("Count")
    record Count(long unused, long n) {
        static final Field<Count, Long> N = Field.of(Count::n);
    }

    @HeapName("Quote")
    @Immutable
    record Quote(long price) {}

    private final AtomicBoolean isRunning = new AtomicBoolean(true);

    @Test
    void statusTopAndDuShowWhatAProgramDoesAndSayWhatTheyCannotSee() throws IOException {
        start(plan(3).tls(true));
        var commands = new Commands(directory());
        String dir = " --dir " + directory().resolve("cluster");
        Driftwood heap = closing(Driftwood.connect(
                cluster().options().name("booking").connectTimeout(PATIENCE).deadline(PATIENCE)));
        Schema schema = Schema.declare(heap, Count.class, Quote.class);
        TypedScope scope = closing(schema.scope());
        HeapMap<String, Quote> quotes = closing(HeapMap.open(schema, "quotes", String.class, Quote.class));
        Handle<Count> counter = scope.allocate(Count.class, new Count(0, 0));
        for (int i = 1; i < 300; i++) scope.allocate(Count.class, new Count(0, i));
        // More than a leaf holds, so that the way from the map's root has a branch.
        scope.update(tx -> {
            for (int i = 0; i < 200; i++) quotes.put(tx, "lane " + i, new Quote(0));
        });

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int i = 0; i < 8; i++) {
                    threads.execute(() -> repeat(
                            schema,
                            tx -> tx.set(counter, Count.N, tx.get(counter).n() + 1)));
                    threads.execute(() -> repeat(schema, tx -> quotes.put(tx, "lane 7", new Quote(1))));
                }
                cluster().await("speak up", PATIENCE, TopAndDuTest::tellsOfContention);
                String status = commands.succeeds("status" + dir, "(booking) loses ");
                assertFalse(status.contains("All is well"), status);
                checkTop(commands.succeeds("top --for 1s --json" + dir), counter);
                commands.succeeds("top --for 1s" + dir, "n (read whole)", "key \"lane 7\"", "booking (");
            } finally {
                isRunning.set(false);
            }
        }

        JsonNode usage = new ObjectMapper().readTree(commands.succeeds("du --json" + dir));
        assertEquals(3, usage.get("shards").size());
        assertEquals(
                300, rowOf(usage.get("types"), "type", "Count").get("objects").asLong());
        commands.fails("du --credentials " + cluster().programCredentials() + dir, "the token is not an operator's");
        commands.fails("top --shard 99" + dir, "there is no shard 99");
        cluster().await("be quiet again", PATIENCE, status -> !tellsOfContention(status));
    }

    private static boolean tellsOfContention(ClusterStatus status) {
        return status.notices().stream().anyMatch(notice -> notice.startsWith(ClusterStatus.CONTENTION));
    }

    private void repeat(Schema schema, Consumer<TypedTransaction> body) {
        while (isRunning.get()) {
            try (TypedScope scope = schema.in(schema.heap().scope(Duration.ofSeconds(10)))) {
                scope.update(body);
            } catch (RefusedException onABusyMachine) {
                // The load only has to go on.
            }
        }
    }

    private static void checkTop(String json, Handle<Count> counter) throws IOException {
        JsonNode top = new ObjectMapper().readTree(json);
        JsonNode count = rowOf(top.get("contended"), "object", counter.ref().toString());
        assertEquals(List.of("Count", "n"), textsOf(count, "type", "field"), json);
        assertEquals("booking", count.get("programs").get(0).get("name").asText());
        JsonNode quote = rowOf(top.get("contended"), "key", "\"lane 7\"");
        assertEquals(List.of("HeapMap node", "quotes"), textsOf(quote, "type", "map"), json);
        JsonNode written = rowOf(top.get("changing"), "object", counter.ref().toString());
        assertTrue(written.get("writes_per_second").asDouble() > 0, json);
        assertEquals(0, top.get("missing").size(), json);
    }

    private static JsonNode rowOf(JsonNode rows, String column, String value) {
        for (JsonNode row : rows) if (row.get(column).asText().equals(value)) return row;
        throw new AssertionError("no row has " + value + " for its " + column + ": " + rows);
    }

    private static List<String> textsOf(JsonNode row, String... columns) {
        List<String> texts = new ArrayList<>();
        for (String column : columns) texts.add(row.get(column).asText());
        return texts;
    }
}
