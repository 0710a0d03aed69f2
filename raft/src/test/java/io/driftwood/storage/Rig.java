package io.driftwood.storage;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.driftwood.wire.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A {@link Storage} on a {@link MemoryDisk}, with blocking forms of its calls. */
final class Rig {
    static final StorageSettings TINY = new StorageSettings(2048, 2, 8192, 256);

    final SteppedLoop loop;
    final MemoryDisk disk;
    final Storage storage;

    Rig() {
        loop = new SteppedLoop(0);
        disk = new MemoryDisk(loop);
        storage = Storage.open(disk, loop, TINY);
    }

    private Rig(Rig crashed, Consumer<MemoryDisk> damage) {
        loop = new SteppedLoop(crashed.storage.position());
        disk = crashed.disk.copy(loop);
        damage.accept(disk);
        storage = Storage.open(disk, loop, TINY);
    }

    /** What a crash now, and then some damage, would leave. This rig is not affected. */
    Rig restart(Consumer<MemoryDisk> damage) {
        return new Rig(this, damage);
    }

    void settle() {
        loop.run(1_000_000_000, storage::flush);
    }

    /** What every entry and chunk of these tests holds. */
    static byte[] content(int group, long index) {
        var random = new SplittableRandom(group * 1_000_003L + index);
        byte[] bytes = new byte[random.nextInt(300)];
        random.nextBytes(bytes);
        // So that some are packed.
        if (index % 2 == 0) for (int i = 0; i < bytes.length; i++) bytes[i] = (byte) Math.max(0, bytes[i]);
        return bytes;
    }

    /** Appends entries, each in a batch of its own. */
    List<RecoveredEntry> append(int group, int count) {
        List<RecoveredEntry> entries = new ArrayList<>();
        GroupLog log = storage.group(group);
        for (int i = 0; i < count; i++) {
            long index = log.lastIndex() + 1;
            byte[] bytes = content(group, index);
            entries.add(new RecoveredEntry(
                    index, 1, 0, log.append(index, 1, 0, new Packer().pack(bytes, 0, bytes.length)), bytes.length));
            settle();
        }
        return entries;
    }

    StoredCheckpoint checkpoint(int group, int chunks) {
        GroupLog log = storage.group(group);
        CheckpointWriter writer = log.beginCheckpoint(log.lastIndex(), 1, new byte[] {7});
        for (int i = 0; i < chunks; i++) {
            byte[] bytes = content(group, log.lastIndex() + i);
            writer.write(bytes, 0, bytes.length);
        }
        List<StoredCheckpoint> made = new ArrayList<>();
        writer.finish(made::add);
        settle();
        log.adopt(made.getFirst());
        log.release(log.lastIndex());
        settle();
        return made.getFirst();
    }

    /** The entry's bytes, or why they can't be read. */
    Object read(int group, RecoveredEntry entry) {
        return readAll(group, List.of(entry)).getFirst();
    }

    /** Asks for them all at once. */
    List<Object> readAll(int group, List<RecoveredEntry> entries) {
        List<Object> answers = new ArrayList<>();
        var callback = new EntryCallback() {
            @Override
            public void read(Packed bytes) {
                answers.add(copy(new Packer().unpack(bytes)));
            }

            @Override
            public void damaged(String why) {
                answers.add(why);
            }

            @Override
            public void trimmed() {
                answers.add("the entry has been trimmed from the log");
            }
        };
        for (RecoveredEntry entry : entries) storage.group(group).read(entry.handle(), entry.length(), callback);
        settle();
        return answers;
    }

    void checkChunks(int group, StoredCheckpoint checkpoint, CheckpointReader reader) {
        for (int i = 0; i < checkpoint.chunks(); i++) {
            settle();
            Reader chunk = reader.poll();
            assertNotNull(chunk, reader.damage());
            assertArrayEquals(content(group, checkpoint.index() + i), copy(chunk));
        }
        reader.close();
    }

    /** Reads all that was recovered, and checks that it is what was written. */
    void checkRecovered() {
        for (GroupLog log : storage.groups()) {
            StoredCheckpoint checkpoint = log.checkpoint();
            if (checkpoint != null) checkChunks(log.id(), checkpoint, checkpoint.read());
            long index = checkpoint == null ? 0 : checkpoint.index();
            for (RecoveredEntry entry : log.takeRecovered()) {
                assertArrayEquals(content(log.id(), ++index), (byte[]) read(log.id(), entry));
            }
            if (index != log.lastIndex()) throw new AssertionError("entries are missing after " + index);
        }
    }

    long usedBytes() {
        return disk.list().stream().mapToLong(disk::size).sum();
    }

    private static byte[] copy(Reader bytes) {
        return Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.position() + bytes.remaining());
    }
}
