package io.driftwood.storage;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Invariants;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Small values that outlive a corrupt log. Each is kept in two files, written one after the other, so that neither a
 * crash nor one bad block loses it.
 *
 * <pre>stamp | checksum of the rest i32 | generation i64 | length i32 | value</pre>
 */
final class NamedRecords {
    private static final String PREFIX = "record-";
    private static final int HEADER_BYTES = 28;
    private static final int MAX_VALUE_BYTES = 8 << 20;
    private static final long RETRY_NS = 500_000_000;

    private final Disk disk;
    private final Loop loop;
    private final DiskHealth health;
    private final FileFormat format = new FileFormat();
    private final TreeMap<String, Slot> slots = new TreeMap<>();

    NamedRecords(Disk disk, Loop loop, DiskHealth health) {
        this.disk = disk;
        this.loop = loop;
        this.health = health;
        for (String file : disk.list()) {
            if (!file.startsWith(PREFIX) || !(file.endsWith(".0") || file.endsWith(".1"))) continue;
            String name = file.substring(PREFIX.length(), file.length() - 2);
            slots.computeIfAbsent(name, Slot::new).load(file.endsWith(".0") ? 0 : 1);
        }
    }

    byte @Nullable [] get(String name) {
        Slot slot = slots.get(name);
        return slot == null ? null : slot.value;
    }

    void put(String name, byte[] value, Runnable whenDurable) {
        Invariants.check(value.length <= MAX_VALUE_BYTES, "a named record is small");
        Slot slot = slots.computeIfAbsent(name, Slot::new);
        slot.value = value;
        slot.waiting.add(whenDurable);
        if (!slot.writing) slot.writeLatest();
    }

    /** The files that would hold this value and no earlier one, by name. */
    static SortedMap<String, byte[]> files(String name, byte[] value, int blockBytes) {
        ByteBuffer file = ByteBuffer.allocate(FileFormat.roundUp(HEADER_BYTES + value.length, blockBytes));
        encode(file.order(ByteOrder.LITTLE_ENDIAN), 1, value);
        return new TreeMap<>(Map.of(
                PREFIX + name + ".0",
                file.array(),
                PREFIX + name + ".1",
                file.array().clone()));
    }

    private static void encode(ByteBuffer into, long generation, byte[] value) {
        var format = new FileFormat();
        format.putStamp(into);
        into.putLong(16, generation).putInt(24, value.length).put(HEADER_BYTES, value);
        into.putInt(12, format.checksum(into, 16, 12 + value.length, 0));
    }

    /** One for each copy of each value. */
    List<FileCheck> checks() {
        List<FileCheck> checks = new ArrayList<>();
        for (Slot slot : slots.values()) {
            byte[] value = slot.value;
            for (int copy = 0; value != null && !slot.writing && copy < 2; copy++)
                checks.add(new CopyCheck(slot, copy, value));
        }
        return checks;
    }

    /** The generation of the value that a file holds, or 0 if it holds no sound one. */
    private long generationIn(ByteBuffer bytes, String file) {
        int length = bytes.getInt(24);
        if (!format.hasStamp(bytes, file) || length < 0 || length > bytes.limit() - HEADER_BYTES) return 0;
        return bytes.getInt(12) == format.checksum(bytes, 16, 12 + length, 0) ? bytes.getLong(16) : 0;
    }

    private final class CopyCheck implements FileCheck {
        private final Slot slot;
        private final int copy;
        private final byte[] value;
        private final long generation;
        private boolean isRead;

        CopyCheck(Slot slot, int copy, byte[] value) {
            this.slot = slot;
            this.copy = copy;
            this.value = value;
            generation = slot.generation;
        }

        @Override
        public String file() {
            return slot.file(copy);
        }

        @Override
        public boolean isWanted() {
            return !isRead && slot.generation == generation;
        }

        @Override
        public long offset() {
            return 0;
        }

        @Override
        public int minBytes() {
            return HEADER_BYTES + value.length;
        }

        @Override
        public @Nullable String take(ByteBuffer piece) {
            isRead = true;
            return generationIn(piece, file()) == generation ? null : file() + " is corrupt or out of date";
        }

        @Override
        public void mend(String why) {
            slot.worseCopy = copy;
            put(slot.name, value, () -> {});
        }
    }

    private final class Slot {
        final String name;
        final List<Runnable> waiting = new ArrayList<>();
        ByteBuffer buffer = disk.allocate(disk.blockBytes());
        byte @Nullable [] value;
        long generation;
        /** Written first, because the other copy may be the only sound one. */
        int worseCopy;

        boolean writing;

        Slot(String name) {
            this.name = name;
        }

        String file(int copy) {
            return PREFIX + name + "." + copy;
        }

        void size(int bytes) {
            int padded = FileFormat.roundUp(bytes, disk.blockBytes());
            if (buffer.capacity() < padded) buffer = disk.allocate(Math.max(padded, 2 * buffer.capacity()));
            buffer.limit(padded);
        }

        void load(int copy) {
            size(Math.clamp(disk.size(file(copy)), HEADER_BYTES, HEADER_BYTES + MAX_VALUE_BYTES));
            disk.readNow(file(copy), 0, buffer);
            long found = generationIn(buffer, file(copy));
            if (found <= generation) return;
            generation = found;
            value = new byte[buffer.getInt(24)];
            buffer.get(HEADER_BYTES, value);
            worseCopy = 1 - copy;
        }

        void writeLatest() {
            byte[] latest = value;
            writing = !waiting.isEmpty();
            if (!writing || latest == null) return;
            List<Runnable> served = List.copyOf(waiting);
            waiting.clear();
            size(HEADER_BYTES + latest.length);
            encode(buffer, ++generation, latest);
            Runnable afterBoth = () -> {
                writeLatest();
                served.forEach(Runnable::run);
            };
            write(worseCopy, () -> write(1 - worseCopy, afterBoth));
        }

        void write(int copy, Runnable then) {
            disk.write(Disk.IoQueue.BULK, file(copy), 0, buffer, true, (@Nullable String failure) -> {
                health.report(DiskHealth.Part.RECORDS, failure);
                if (failure == null) then.run();
                else loop.schedule(RETRY_NS, () -> write(copy, then));
            });
        }
    }
}
