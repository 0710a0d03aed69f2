package io.driftwood.simulator.disk;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.driftwood.platform.Loop;
import io.driftwood.simulator.world.InvariantViolation;
import io.driftwood.simulator.world.World;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.EntryCallback;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Packed;
import io.driftwood.storage.Packer;
import io.driftwood.storage.RecoveredEntry;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Uses a {@link Storage} at random and remembers every state that it has been in. All that is written carries a serial
 * number of its own: as a state record, as an entry's or checkpoint's term, and as the seed of their bytes.
 */
final class StorageUser {
    private static final StorageSettings TINY = new StorageSettings(2048, 2, 8192, 256);

    private record Kept(long state, long checkpoint, long checkpointIndex, List<RecoveredEntry> entries) {
        static final Kept EMPTY = new Kept(0, 0, 0, List.of());
    }

    private record Moment(long position, Map<Integer, Kept> groups) {}

    /** The loop of one life of the process. A crash drops it, and its timers with it. */
    private final class Boot implements Loop {
        final World world = new World(null);
        private final RandomGenerator loopRandom = new SplittableRandom(random.nextLong());

        @Override
        public long nanoTime() {
            return world.nowNs();
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            world.after(delayNs, () -> {
                task.run();
                storage.flush();
            });
        }

        @Override
        public RandomGenerator random() {
            return loopRandom;
        }
    }

    final SimulatedDisk disk;
    private final SplittableRandom random;
    private final TreeMap<Integer, Kept> groups = new TreeMap<>();
    private final List<Moment> history = new ArrayList<>();
    private Boot loop;
    private Storage storage;
    private long serial;
    private long durableRecord;
    private int readsWaiting;

    StorageUser(long seed) {
        random = new SplittableRandom(seed);
        disk = new SimulatedDisk(random.split());
        loop = new Boot();
        storage = Storage.open(disk.mount(loop), loop, TINY);
        remember();
    }

    Storage storage() {
        return storage;
    }

    void pass(long ns) {
        storage.flush();
        loop.world.runFor(ns);
        InvariantViolation thrown = loop.world.violation();
        if (thrown != null) fail(thrown.detail(), thrown.cause());
    }

    void step() {
        int id = random.nextInt(3);
        GroupLog log = storage.group(id);
        groups.putIfAbsent(id, Kept.EMPTY);
        remember();
        Kept kept = kept(id);
        switch (random.nextInt(20)) {
            case 0 -> {
                log.setState(new Writer().i64(++serial).toArray());
                groups.put(id, new Kept(serial, kept.checkpoint, kept.checkpointIndex, kept.entries));
            }
            case 1 -> {
                int keep = random.nextInt(kept.entries.size() + 1);
                log.truncateFrom(kept.checkpointIndex + keep + 1);
                setEntries(id, kept.entries.subList(0, keep));
            }
            case 2, 3 -> checkpoint(log, kept.checkpointIndex + random.nextInt(kept.entries.size() + 2));
            case 4 -> {
                if (random.nextInt(4) > 0) break;
                log.drop();
                groups.remove(id);
            }
            case 5 -> {
                long value = ++serial;
                storage.putRecord(
                        "r", new Writer().i64(value).bytes(content(value)).toArray(), () -> {
                            durableRecord = value;
                        });
            }
            case 6, 7 -> {
                if (!kept.entries.isEmpty()) read(log, kept.entries.get(random.nextInt(kept.entries.size())), false);
            }
            default -> append(log, kept);
        }
        remember();
        if (random.nextBoolean()) pass(random.nextInt(800_000));
    }

    /** Appends an entry that makes its batch too large for the record of the log's end to hold. */
    void appendTooMuchToCopy() {
        GroupLog log = storage.group(0);
        groups.putIfAbsent(0, Kept.EMPTY);
        remember();
        while ((serial + 1) % 3 == 0 || content(serial + 1).length < 450) serial++;
        append(log, kept(0));
        remember();
    }

    private Kept kept(int id) {
        return requireNonNull(groups.get(id));
    }

    private void setEntries(int id, List<RecoveredEntry> entries) {
        Kept kept = kept(id);
        groups.put(id, new Kept(kept.state, kept.checkpoint, kept.checkpointIndex, List.copyOf(entries)));
    }

    private void append(GroupLog log, Kept kept) {
        byte[] bytes = content(++serial);
        long index = log.lastIndex() + 1;
        int kind = random.nextInt(256);
        long handle = log.append(index, serial, kind, new Packer().pack(bytes, 0, bytes.length));
        List<RecoveredEntry> entries = new ArrayList<>(kept.entries);
        entries.add(new RecoveredEntry(index, serial, kind, handle, bytes.length));
        setEntries(log.id(), entries);
    }

    private void checkpoint(GroupLog log, long index) {
        long term = ++serial;
        CheckpointWriter writer = log.beginCheckpoint(index, term, content(term));
        for (int i = 0; i < term % 7; i++) writer.write(content(term + i), 0, content(term + i).length);
        if (random.nextInt(8) > 0) {
            writer.finish(made -> {
                if (made != null) install(log, made);
            });
            if (random.nextInt(8) > 0) return;
        }
        writer.abandon();
    }

    private void install(GroupLog log, StoredCheckpoint made) {
        if (!storage.groups().contains(log)) {
            made.discard();
            return;
        }
        Kept kept = kept(log.id());
        List<RecoveredEntry> after = List.of();
        if (made.index() >= kept.checkpointIndex && made.index() <= log.lastIndex()) {
            log.adopt(made);
            log.release(Long.MAX_VALUE);
            after = kept.entries.stream().filter(e -> e.index() > made.index()).toList();
        } else {
            log.resetTo(made);
        }
        groups.put(log.id(), new Kept(kept.state, made.term(), made.index(), after));
        remember();
    }

    private void remember() {
        history.add(new Moment(storage.position(), Map.copyOf(groups)));
    }

    /** Crashes, recovers, and requires the groups to be as they were at one moment since the last durable one. */
    void crashAndCheck() {
        long durable = storage.durable();
        loop = new Boot();
        storage = Storage.open(disk.mount(loop), loop, TINY);
        assertEquals(Map.of(), storage.lost());
        assertFalse(storage.hasLostItsEnd(), "S12: no crash looks like a loss");
        assertTrue(
                disk.mayHaveTornItsEnd() || !storage.isEndInDoubt(_ -> false), "S12: only a torn copy leaves a doubt");
        groups.clear();
        for (GroupLog log : storage.groups()) {
            StoredCheckpoint checkpoint = log.checkpoint();
            long state = log.state().length == 0 ? 0 : Reader.of(log.state()).i64();
            long term = checkpoint == null ? 0 : checkpoint.term();
            groups.put(
                    log.id(), new Kept(state, term, checkpoint == null ? 0 : checkpoint.index(), log.takeRecovered()));
        }
        int floor = 0;
        while (floor + 1 < history.size() && history.get(floor + 1).position <= durable) floor++;
        assertTrue(history.subList(floor, history.size()).stream().anyMatch(moment -> moment.groups.equals(groups)));

        // What was recovered has now been spoken for, so no later crash may take it back.
        history.clear();
        remember();
        byte[] record = storage.record("r");
        long recovered = record == null ? 0 : Reader.of(record).i64();
        assertTrue(recovered >= durableRecord);
        durableRecord = recovered;
    }

    /** Reads back everything that should be there. The disk must be healthy. */
    void checkContents() {
        pass(1_000_000_000);
        assertEquals(storage.position(), storage.durable());
        readsWaiting = 0;
        for (GroupLog log : storage.groups()) {
            for (RecoveredEntry entry : kept(log.id()).entries) read(log, entry, true);
            StoredCheckpoint checkpoint = log.checkpoint();
            if (checkpoint != null) checkChunks(checkpoint);
        }
        pass(1_000_000_000);
        assertEquals(0, readsWaiting);
    }

    private void checkChunks(StoredCheckpoint checkpoint) {
        assertArrayEquals(content(checkpoint.term()), checkpoint.metadata());
        try (CheckpointReader reader = checkpoint.read()) {
            for (int i = 0; i < checkpoint.term() % 7; i++) {
                pass(10_000_000);
                assertArrayEquals(content(checkpoint.term() + i), copy(requireNonNull(reader.poll())));
            }
            assertNull(reader.poll());
            assertTrue(reader.isDone());
        }
    }

    private void read(GroupLog log, RecoveredEntry entry, boolean awaited) {
        if (awaited) readsWaiting++;
        log.read(entry.handle(), entry.length(), new EntryCallback() {
            @Override
            public void read(Packed bytes) {
                if (awaited) readsWaiting--;
                assertArrayEquals(content(entry.term()), copy(new Packer().unpack(bytes)));
            }

            @Override
            public void trimmed() {
                damaged("trimmed");
            }

            @Override
            public void damaged(String why) {
                if (groups.getOrDefault(log.id(), Kept.EMPTY).entries.contains(entry)) fail(why);
            }
        });
    }

    private static byte[] content(long serial) {
        var random = new SplittableRandom(serial);
        byte[] bytes = new byte[random.nextInt(500)];
        random.nextBytes(bytes);
        // So that some are packed.
        if (serial % 3 == 0) for (int i = 0; i < bytes.length; i++) bytes[i] = (byte) Math.max(0, bytes[i]);
        return bytes;
    }

    private static byte[] copy(Reader bytes) {
        return Arrays.copyOfRange(bytes.array(), bytes.position(), bytes.position() + bytes.remaining());
    }
}
