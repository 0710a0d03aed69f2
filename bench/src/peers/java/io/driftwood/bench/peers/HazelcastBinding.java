package io.driftwood.bench.peers;

import com.hazelcast.map.EntryProcessor;
import com.hazelcast.map.IMap;
import com.hazelcast.nio.ObjectDataInput;
import com.hazelcast.nio.ObjectDataOutput;
import com.hazelcast.nio.serialization.DataSerializable;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** YCSB on an IMap with one synchronous backup. An update is one request, which runs where the row is. */
public final class HazelcastBinding extends YcsbBinding {
    private static @Nullable IMap<String, byte[]> rows;

    /** Hazelcast makes one with no arguments, and then reads its fields in. */
    public static final class SetField implements EntryProcessor<String, byte[], Boolean>, DataSerializable {
        private static final long serialVersionUID = 1;

        private int field;
        private byte[] value = {};

        @Override
        public Boolean process(Map.Entry<String, byte[]> entry) {
            byte[] row = entry.getValue();
            if (row == null) return false;
            System.arraycopy(value, 0, row, field * value.length, value.length);
            entry.setValue(row);
            return true;
        }

        @Override
        public void writeData(ObjectDataOutput out) throws IOException {
            out.writeInt(field);
            out.writeByteArray(value);
        }

        @Override
        public void readData(ObjectDataInput in) throws IOException {
            field = in.readInt();
            value = in.readByteArray();
        }
    }

    @Override
    public void init() {
        synchronized (HazelcastBinding.class) {
            if (rows == null) rows = HazelcastStore.connect().getMap(HazelcastStore.MAP);
        }
    }

    private static IMap<String, byte[]> rows() {
        return Objects.requireNonNull(rows);
    }

    @Override
    byte @Nullable [][] get(String key) {
        return split(rows().get(key));
    }

    @Override
    void put(String key, byte[][] row) {
        rows().set(key, join(row));
    }

    @Override
    boolean set(String key, int field, byte[] value) {
        SetField change = new SetField();
        change.field = field;
        change.value = value;
        return rows().executeOnKey(key, change);
    }

    @Override
    void remove(String key) {
        rows().delete(key);
    }
}
