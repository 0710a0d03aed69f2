package io.driftwood.bench.peers;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** YCSB on a {@link HeapMap} of records. The property {@code driftwood.seeds} gives some nodes, with commas between. */
public final class DriftwoodBinding extends YcsbBinding {
    static final String SEEDS = "driftwood.seeds";
    static final String LOOPS = "driftwood.loops";

    private static final List<Field<Row, byte[]>> COLUMNS = List.of(
            Field.of(Row::f0),
            Field.of(Row::f1),
            Field.of(Row::f2),
            Field.of(Row::f3),
            Field.of(Row::f4),
            Field.of(Row::f5),
            Field.of(Row::f6),
            Field.of(Row::f7),
            Field.of(Row::f8),
            Field.of(Row::f9));

    /** YCSB makes a binding for each thread. They share one connection. */
    private static @Nullable Table shared;

    private @Nullable Table table;

    private record Table(Schema schema, HeapMap<String, Row> rows) {}

    record Row(
            byte[] f0,
            byte[] f1,
            byte[] f2,
            byte[] f3,
            byte[] f4,
            byte[] f5,
            byte[] f6,
            byte[] f7,
            byte[] f8,
            byte[] f9) {}

    @Override
    public void init() {
        synchronized (DriftwoodBinding.class) {
            if (shared == null) shared = connect();
            table = shared;
        }
    }

    static Options options(Properties properties) {
        return Options.seeds(properties.getProperty(SEEDS, "localhost:7400").split(",", -1))
                .loops(Integer.parseInt(properties.getProperty(LOOPS, "1")));
    }

    private Table connect() {
        Schema schema = Schema.declare(Driftwood.connect(options(getProperties())), Row.class);
        return new Table(schema, HeapMap.open(schema, "usertable", String.class, Row.class));
    }

    private Table table() {
        return Objects.requireNonNull(table);
    }

    @Override
    byte @Nullable [][] get(String key) {
        try (TypedScope scope = table().schema.scope()) {
            Row row = table().rows.get(scope, key);
            if (row == null) return null;
            return new byte[][] {row.f0, row.f1, row.f2, row.f3, row.f4, row.f5, row.f6, row.f7, row.f8, row.f9};
        }
    }

    @Override
    void put(String key, byte[][] row) {
        try (TypedScope scope = table().schema.scope()) {
            table().rows
                    .put(
                            scope,
                            key,
                            new Row(row[0], row[1], row[2], row[3], row[4], row[5], row[6], row[7], row[8], row[9]));
        }
    }

    @Override
    boolean set(String key, int field, byte[] value) {
        try (TypedScope scope = table().schema.scope()) {
            return table().rows.set(scope, key, COLUMNS.get(field), value);
        }
    }

    @Override
    void remove(String key) {
        try (TypedScope scope = table().schema.scope()) {
            table().rows.remove(scope, key);
        }
    }
}
