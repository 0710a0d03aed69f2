package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.json.Json;
import io.driftwood.client.Driftwood;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** One way to store an order, which {@link ValueRulesTest} holds to the same rules as all the others. */
interface OrderWriter extends AutoCloseable {
    /**
     * Puts a value, and says whether it was stored. False means that it was refused for what it is.
     *
     * @param value as a line of an import has it
     */
    boolean put(String map, String key, Map<String, Object> value);

    /**
     * If so, it is given only whole {@link OrderVersions.First} orders, with no other mistake than a number that is too large. Otherwise
     * a value may leave out any component, and which record it is.
     */
    boolean hasFirstClasses();

    @Override
    default void close() {}

    /** A Java program of the first version, which constructs its records. */
    record OlderJava(Schema schema) implements OrderWriter {
        @Override
        public boolean put(String map, String key, Map<String, Object> value) {
            try (TypedScope scope = schema.scope();
                    var orders = HeapMap.open(schema, map, String.class, OrderVersions.First.Order.class)) {
                orders.put(scope, key, OrderTrees.toRecord(value, OrderVersions.First.Order.class));
                return true;
            } catch (WrongTypeException | ArithmeticException refused) {
                return false;
            }
        }

        @Override
        public boolean hasFirstClasses() {
            return true;
        }
    }

    /** {@code import --widened}. */
    record Import(Driftwood heap) implements OrderWriter {
        @Override
        public boolean put(String map, String key, Map<String, Object> value) {
            return run(map, Json.text(out -> out.writePOJO(Map.of("key", key, "value", value))));
        }

        boolean run(String map, String lines) {
            try (MapLines target = MapLines.open(heap, map);
                    var parser = Json.FACTORY.createParser(
                            new ByteArrayInputStream(lines.getBytes(StandardCharsets.UTF_8)))) {
                var _ = new MapImport(
                                target,
                                new EntryInput(parser, "lines"),
                                true,
                                MapImport.Mode.REPLACE,
                                MapImport.Check.NONE)
                        .run();
                return true;
            } catch (CommandException refused) {
                return false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public boolean hasFirstClasses() {
            return false;
        }
    }
}
