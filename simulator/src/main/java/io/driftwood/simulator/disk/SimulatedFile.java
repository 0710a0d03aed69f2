package io.driftwood.simulator.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes as reads see them, and how to take back the writes that were not synced. */
final class SimulatedFile {
    private record Undo(int offset, byte[] before) {}

    private final List<Undo> unsynced = new ArrayList<>();
    /** A failed sync gave up on these. They can be read, but no later sync makes them durable. */
    private final List<Undo> abandoned = new ArrayList<>();

    private byte[] bytes = {};
    private int size;
    private boolean everSynced;

    int size() {
        return size;
    }

    boolean wasEverSynced() {
        return everSynced;
    }

    void read(int offset, ByteBuffer into) {
        int count = Math.clamp(size - offset, 0, into.limit());
        if (count > 0) into.put(0, bytes, offset, count);
        into.put(count, new byte[into.limit() - count]);
    }

    void write(int offset, ByteBuffer from, int count) {
        int end = offset + count;
        if (end > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        size = Math.max(size, end);
        abandoned.removeIf(undo -> undo.offset >= offset && undo.offset + undo.before.length <= end);
        unsynced.add(new Undo(offset, Arrays.copyOfRange(bytes, offset, end)));
        from.get(0, bytes, offset, count);
    }

    void sync() {
        unsynced.clear();
        everSynced = true;
    }

    void failSync() {
        abandoned.addAll(unsynced);
        unsynced.clear();
    }

    void shrink(int newSize) {
        if (newSize >= size) return;
        size = newSize;
        bytes = Arrays.copyOf(bytes, newSize);
    }

    /** Each unsynced write is kept, lost, or torn: each of its blocks is then new, old or noise. */
    void crash(RandomGenerator random, int blockBytes) {
        abandoned.addAll(unsynced);
        for (Undo undo : abandoned.reversed()) {
            int fate = random.nextInt(3);
            int length = Math.min(undo.before.length, size - undo.offset);
            for (int at = 0; fate > 0 && at < length; at += blockBytes) {
                int block = fate == 1 ? 0 : random.nextInt(8);
                if (block < 2) System.arraycopy(undo.before, at, bytes, undo.offset + at, blockBytes);
                if (block == 2) bytes[undo.offset + at + random.nextInt(blockBytes)] ^= (byte) random.nextInt(1, 256);
            }
        }
        abandoned.clear();
        sync();
    }

    void flipBit(int offset, int bit) {
        bytes[offset] ^= (byte) (1 << bit);
    }

    /** A copy without any of the writes that a power cut could take back. */
    SimulatedFile syncedCopy() {
        SimulatedFile copy = copy();
        for (List<Undo> undos : List.of(unsynced, abandoned)) {
            for (Undo undo : undos.reversed()) {
                int length = Math.min(undo.before.length, size - undo.offset);
                if (length > 0) System.arraycopy(undo.before, 0, copy.bytes, undo.offset, length);
            }
        }
        return copy;
    }

    SimulatedFile copy() {
        var copy = new SimulatedFile();
        copy.bytes = Arrays.copyOf(bytes, size);
        copy.size = size;
        copy.everSynced = true;
        return copy;
    }
}
