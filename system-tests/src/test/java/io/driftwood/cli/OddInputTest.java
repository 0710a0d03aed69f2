package io.driftwood.cli;

import static io.driftwood.cli.OrderTrees.cast;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.json.Json;
import io.driftwood.cli.OddJson.Sample;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.PlainRange;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.EmbeddedCluster;
import io.driftwood.gateway.Gateway;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad value fails one line of an import, or one call of a gateway. Whatever is stored can be read, and exported and imported again. */
@Timeout(300)
class OddInputTest {
    private static final int INPUTS = Integer.getInteger("inputs", 1000);
    private static final String MAP = "samples";
    private static final String COPY = "copy";

    private final EmbeddedCluster cluster = EmbeddedCluster.start();
    private final Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofMinutes(1)));
    private final Schema schema = Schema.declare(heap, Sample.class);
    private final HeapMap<String, Sample> samples = HeapMap.open(schema, MAP, String.class, Sample.class);
    private final HeapMap<String, Sample> copies = HeapMap.open(schema, COPY, String.class, Sample.class);
    private final MapLines lines = MapLines.open(heap, MAP);
    private final MapLines copyLines = MapLines.open(heap, COPY);
    private int stored;

    @AfterEach
    void stop() {
        heap.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void anImportNamesABadLineAndStoresThoseBeforeIt(long seed) throws IOException {
        var odd = new OddJson(new SplittableRandom(seed));
        for (int input = 0; input < INPUTS; input++) {
            String value = new String(odd.sample(), ISO_8859_1);
            String text = "{\"key\":\"good\",\"value\":{}}\n{\"key\":\"odd\",\"value\":" + value + "}\n";
            String refusal = refusalOf(lines, text.getBytes(ISO_8859_1));
            assertTrue(refusal == null || refusal.startsWith("line 2 "), refusal);
            try (TypedScope scope = schema.scope()) {
                assertNotNull(samples.remove(scope, "good"), value);
            }
            check(value, refusal == null);
        }
        assertTrue(stored > INPUTS / 10 && stored < INPUTS * 9 / 10, stored + " were stored");
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 4})
    void aGatewayAnswersEachRequestUnderItsId(long seed) throws IOException {
        Pipe requests = Pipe.open();
        Pipe answers = Pipe.open();
        var gateway = new Gateway(
                Channels.newInputStream(requests.source()),
                Channels.newOutputStream(answers.sink()),
                () -> cluster.options().deadline(Duration.ofMinutes(1)),
                cluster::views,
                false);
        var ended = CompletableFuture.runAsync(
                gateway::run, task -> Thread.ofPlatform().start(task));
        try (var caller = new Caller(requests, answers)) {
            Object own =
                    cast(caller.call("connect", "\"protocol\":2").get("result")).get("heap");
            Object scope = caller.call("scope", "\"heap\":" + own).get("result");
            Object map = cast(caller.call("map.open", "\"heap\":" + own + ",\"name\":\"" + MAP + "\"")
                            .get("result"))
                    .get("map");
            String where = "\"in\":" + scope + ",\"map\":" + map + ",\"key\":\"odd\"";
            var odd = new OddJson(new SplittableRandom(seed));
            for (int input = 0; input < INPUTS; input++) {
                String value = new String(odd.sample(), ISO_8859_1);
                Object error =
                        caller.call("map.put", where + ",\"value\":" + value).get("error");
                if (error != null && cast(error).get("data") instanceof Map<?, ?> data)
                    assertEquals(false, data.get("mayHaveTakenEffect"), error + " for " + value);
                assertNull(caller.call("map.get", where).get("error"), value);
                check(value, error == null);
            }
        }
        ended.join();
        assertTrue(stored > INPUTS / 10 && stored < INPUTS * 9 / 10, stored + " were stored");
    }

    @Test
    void anImportTakesAnyNumberOfRegularNames() throws IOException {
        String text = IntStream.range(0, 4000)
                .mapToObj(line -> IntStream.range(10 * line, 10 * line + 10)
                        .mapToObj(name ->
                                "\"terminal-hull/%03d/%03d/%03d\":1".formatted(name / 1600, name / 40 % 40, name % 40))
                        .collect(Collectors.joining(",", "{\"key\":\"" + line + "\",\"value\":{\"byName\":{", "}}}\n")))
                .collect(Collectors.joining());
        assertNull(refusalOf(lines, text.getBytes(UTF_8)));
        assertNotNull(refusalOf(lines, "{\"key\":\"\u00ff\",\"value\":{}}".getBytes(ISO_8859_1)), "it is not UTF-8");
    }

    private void check(String given, boolean isStored) throws IOException {
        try (TypedScope scope = schema.scope()) {
            if (!isStored) {
                assertFalse(samples.containsKey(scope, "odd"), given);
                return;
            }
            stored++;
            Sample read = assertDoesNotThrow(() -> requireNonNull(samples.get(scope, "odd")), given);
            String exported = lines.map().stream(scope, PlainRange.ALL)
                    .map(entry -> lines.lineOf(entry).toString())
                    .collect(Collectors.joining("\n"));
            assertNull(refusalOf(copyLines, exported.getBytes(UTF_8)), given);
            assertEquals(read, copies.get(scope, "odd"), given);
            samples.put(scope, "odd", read);
            samples.remove(scope, "odd");
            copies.remove(scope, "odd");
        }
    }

    private static @Nullable String refusalOf(MapLines target, byte[] text) throws IOException {
        try (var parser = Json.FACTORY.createParser(new ByteArrayInputStream(text))) {
            var input = new EntryInput(parser, "the text");
            var _ = new MapImport(target, input, false, MapImport.Mode.REPLACE, MapImport.Check.NONE).run();
            return null;
        } catch (CommandException refused) {
            return refused.getMessage();
        }
    }

    private static final class Caller implements AutoCloseable {
        private final OutputStream requests;
        private final BufferedReader answers;
        private int id;

        Caller(Pipe requests, Pipe answers) {
            this.requests = Channels.newOutputStream(requests.sink());
            this.answers = new BufferedReader(Channels.newReader(answers.source(), UTF_8));
        }

        Map<String, Object> call(String method, String params) throws IOException {
            requests.write("{\"id\":%d,\"method\":\"%s\",\"params\":{%s}}\n"
                    .formatted(++id, method, params)
                    .getBytes(ISO_8859_1));
            Map<String, Object> answer;
            do answer = cast(Json.TREES.readValue(answers.readLine()));
            while (answer.containsKey("method"));
            assertEquals(id, answer.get("id"), params);
            return answer;
        }

        @Override
        public void close() throws IOException {
            requests.close();
        }
    }

    /** How many levels a stack holds depends on what the JVM has compiled, so this one is small. */
    @Test
    void aValueThatIsFarTooDeepIsRefusedBeforeItFillsTheStack() throws Exception {
        String cargo = "{\"@type\":\"Boxes\",\"inner\":".repeat(900) + "null" + "}".repeat(900);
        byte[] text = ("{\"key\":\"deep\",\"value\":{\"cargo\":" + cargo + "}}\n").getBytes(ISO_8859_1);
        var refusal = new FutureTask<>(() -> String.valueOf(refusalOf(lines, text)));
        Thread.ofPlatform().stackSize(512 << 10).start(refusal);
        assertTrue(refusal.get().contains("levels of records"), refusal.get());
    }
}
