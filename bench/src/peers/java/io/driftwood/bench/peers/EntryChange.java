package io.driftwood.bench.peers;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that a batch does to one key, as bytes for an entry processor. Hazelcast and Ignite run such processors for many
 * keys in one message, and have no other way to send many compare-and-sets together.
 */
final class EntryChange {
    private static final byte PUT = 0;
    private static final byte DELETE = 1;
    private static final byte SWAPS = 2;

    private EntryChange() {}

    /** In the order of their keys, which Ignite needs to be free of deadlocks. */
    static SortedMap<Long, byte[]> of(Writes batch) {
        SortedMap<Long, byte[]> changes = new TreeMap<>();
        for (Writes.Put put : batch.puts()) changes.put(put.key(), append(new byte[] {PUT}, put.value()));
        for (long key : batch.deletes()) changes.put(key, new byte[] {DELETE});
        for (Writes.Swap swap : batch.swaps()) {
            byte[] earlier = changes.getOrDefault(swap.key(), new byte[] {SWAPS});
            changes.put(swap.key(), append(append(earlier, swap.expected()), swap.update()));
        }
        return changes;
    }

    /**
     * Runs on a server.
     *
     * @param set takes null to delete the entry
     * @return a byte for each swap, which is 1 if it won; or null if there were none
     */
    static byte @Nullable [] apply(byte[] change, Supplier<byte @Nullable []> get, Consumer<byte @Nullable []> set) {
        ByteBuffer in = ByteBuffer.wrap(change);
        byte kind = in.get();
        if (kind != SWAPS) {
            set.accept(kind == PUT ? next(in) : null);
            return null;
        }
        byte[] won = {};
        while (in.hasRemaining()) {
            boolean wins = Arrays.equals(next(in), get.get());
            byte[] update = next(in);
            if (wins) set.accept(update);
            won = Arrays.copyOf(won, won.length + 1);
            won[won.length - 1] = (byte) (wins ? 1 : 0);
        }
        return won;
    }

    /** Puts what {@link #apply} gave for each key in the order of the batch's swaps. */
    static List<Boolean> outcomes(Writes batch, LongFunction<byte[]> results) {
        Map<Long, Integer> seen = new HashMap<>();
        List<Boolean> outcomes = new ArrayList<>();
        for (Writes.Swap swap : batch.swaps())
            outcomes.add(results.apply(swap.key())[seen.merge(swap.key(), 1, Integer::sum) - 1] == 1);
        return outcomes;
    }

    private static byte[] append(byte[] change, byte[] value) {
        return ByteBuffer.allocate(change.length + Short.BYTES + value.length)
                .put(change)
                .putShort((short) value.length)
                .put(value)
                .array();
    }

    private static byte[] next(ByteBuffer in) {
        byte[] value = new byte[in.getShort()];
        in.get(value);
        return value;
    }
}
