package io.driftwood.simulator.disk;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes as reads see them, and how to take back the writes that were not synced. */
final class SimulatedFile {
    enum Loss {
        CUT_SHORT,
        ZEROED,
        LAST_BYTE_CHANGED,
        OLD_VERSION,
        GONE
    }

    private record Undo(int offset, byte[] before) {
        Undo from(int start) {
            return new Undo(start, Arrays.copyOfRange(before, Math.min(start - offset, before.length), before.length));
        }
    }

    private final List<Undo> unsynced = new ArrayList<>();
    /** A failed sync gave up on these. They can be read, but no later sync makes them durable. */
    private final List<Undo> abandoned = new ArrayList<>();

    private final FileBytes content = new FileBytes();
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
        if (count > 0) into.put(0, content.toRead(), offset, count);
        into.put(count, new byte[into.limit() - count]);
    }

    void write(int offset, ByteBuffer from, int count) {
        int end = offset + count;
        int capacity = content.toRead().length;
        if (end > capacity) content.set(Arrays.copyOf(content.toRead(), Math.max(end, 2 * capacity)));
        byte[] bytes = content.toChange();
        size = Math.max(size, end);
        // A failed write is no danger to blocks that have been written again since.
        abandoned.replaceAll(undo -> undo.offset >= offset && undo.offset < end ? undo.from(end) : undo);
        abandoned.removeIf(undo -> undo.before.length == 0);
        unsynced.add(new Undo(offset, Arrays.copyOfRange(bytes, offset, end)));
        from.get(0, bytes, offset, count);
    }

    void sync() {
        unsynced.clear();
        everSynced = true;
    }

    void compressIfIdle() {
        content.compressIfIdle(size);
    }

    void failSync() {
        abandoned.addAll(unsynced);
        unsynced.clear();
    }

    void shrink(int newSize) {
        if (newSize >= size) return;
        size = newSize;
        content.set(Arrays.copyOf(content.toRead(), newSize));
    }

    /** Each unsynced write is kept, lost, or torn: each of its blocks is then new, old or noise. */
    void crash(RandomGenerator random, int blockBytes) {
        abandoned.addAll(unsynced);
        for (Undo undo : abandoned.reversed()) {
            byte[] bytes = content.toChange();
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
        content.toChange()[offset] ^= (byte) (1 << bit);
    }

    /** After a crash, when nothing is left to take back. */
    void loseChangesSince(SimulatedFile earlier, Loss loss) {
        byte[] bytes = content.toChange();
        byte[] before = Arrays.copyOf(earlier.content.toRead(), size);
        int first = Arrays.mismatch(bytes, 0, size, before, 0, size);
        if (first < 0) return;
        int last = size - 1;
        while (bytes[last] == before[last]) last--;
        switch (loss) {
            case CUT_SHORT -> shrink(first);
            case ZEROED -> Arrays.fill(bytes, first, size, (byte) 0);
            case LAST_BYTE_CHANGED -> flipBit(last, 0);
            case OLD_VERSION -> {
                content.set(before);
                shrink(earlier.size);
            }
            case GONE -> shrink(0);
        }
    }

    /** A copy without any of the writes that a power cut could take back. */
    SimulatedFile syncedCopy() {
        SimulatedFile copy = copy();
        for (List<Undo> undos : List.of(unsynced, abandoned)) {
            for (Undo undo : undos.reversed()) {
                int length = Math.min(undo.before.length, size - undo.offset);
                if (length > 0) System.arraycopy(undo.before, 0, copy.content.toChange(), undo.offset, length);
            }
        }
        return copy;
    }

    SimulatedFile copy() {
        var copy = new SimulatedFile();
        copy.content.set(Arrays.copyOf(content.toRead(), size));
        copy.size = size;
        copy.everSynced = true;
        return copy;
    }
}
