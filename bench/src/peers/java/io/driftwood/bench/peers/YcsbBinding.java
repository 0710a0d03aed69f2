package io.driftwood.bench.peers;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.Status;

/** What the bindings for YCSB share. They take its default rows, of ten fields, in one table, and do not scan. */
public abstract class YcsbBinding extends DB {
    static final int FIELDS = 10;

    /** YCSB's workloads ignore what a call returns. */
    static final LongAdder FAILURES = new LongAdder();

    private static final String[] NAMES = new String[FIELDS];

    static {
        Arrays.setAll(NAMES, field -> "field" + field);
    }

    abstract byte @Nullable [][] get(String key);

    abstract void put(String key, byte[][] row);

    /** Returns whether there was such a row. */
    abstract boolean set(String key, int field, byte[] value);

    abstract void remove(String key);

    @Override
    public final Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        return attempt(() -> {
            byte[][] row = get(key);
            for (int i = 0; row != null && i < FIELDS; i++)
                if (fields == null || fields.contains(NAMES[i]))
                    result.put(NAMES[i], new ByteArrayByteIterator(row[i]));
            return row != null;
        });
    }

    @Override
    public final Status update(String table, String key, Map<String, ByteIterator> values) {
        if (values.size() == FIELDS) return insert(table, key, values);
        return attempt(() -> values.entrySet().stream()
                .allMatch(each -> set(
                        key,
                        Arrays.asList(NAMES).indexOf(each.getKey()),
                        each.getValue().toArray())));
    }

    @Override
    public final Status insert(String table, String key, Map<String, ByteIterator> values) {
        if (!values.keySet().equals(Set.of(NAMES))) return Status.BAD_REQUEST;
        return attempt(() -> {
            put(
                    key,
                    Arrays.stream(NAMES)
                            .map(name ->
                                    Objects.requireNonNull(values.get(name)).toArray())
                            .toArray(byte[][]::new));
            return true;
        });
    }

    @Override
    public final Status delete(String table, String key) {
        return attempt(() -> {
            remove(key);
            return true;
        });
    }

    @Override
    public final Status scan(
            String table, String key, int count, Set<String> fields, Vector<HashMap<String, ByteIterator>> result) {
        return Status.NOT_IMPLEMENTED;
    }

    private static Status attempt(BooleanSupplier call) {
        Status status;
        try {
            status = call.getAsBoolean() ? Status.OK : Status.NOT_FOUND;
        } catch (RuntimeException e) {
            if (FAILURES.sum() < 10) e.printStackTrace();
            status = Status.ERROR;
        }
        if (!status.isOk()) FAILURES.increment();
        return status;
    }

    /** The peers keep a row as one string of bytes, which is quickest for them. Its fields must be of one length. */
    static byte[] join(byte[][] row) {
        byte[] joined = new byte[FIELDS * row[0].length];
        for (int i = 0; i < FIELDS; i++) System.arraycopy(row[i], 0, joined, i * row[0].length, row[0].length);
        return joined;
    }

    static byte @Nullable [][] split(byte @Nullable [] joined) {
        if (joined == null) return null;
        byte[][] row = new byte[FIELDS][];
        int length = joined.length / FIELDS;
        Arrays.setAll(row, i -> Arrays.copyOfRange(joined, i * length, (i + 1) * length));
        return row;
    }
}
