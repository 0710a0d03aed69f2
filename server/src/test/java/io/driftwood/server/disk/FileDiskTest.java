package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.platform.Loop;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.Disk;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Packer;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageException;
import io.driftwood.storage.StorageSettings;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class FileDiskTest implements Loop {
    private final LinkedBlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final RandomGenerator random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nobodyElseCanReadTheData(boolean exists, @TempDir Path parent) throws Exception {
        Path directory = parent.resolve("data");
        if (exists) {
            writeRecord(directory, "old");
            try (var files = Files.walk(directory)) {
                for (Path file : files.toList())
                    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
            }
        }
        writeRecord(directory, "secret");
        try (var files = Files.walk(directory)) {
            for (Path file : files.toList()) {
                String permissions = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
                assertEquals("------", permissions.substring(3), file.toString());
            }
        }
    }

    @Test
    void aPassingErrorWhileTheDirectoryIsOpenedIsWaitedOut(@TempDir Path directory) throws Exception {
        Path obstacle = Files.createDirectories(directory.resolve("probe/obstacle"));
        var opening = CompletableFuture.supplyAsync(() -> FileDisk.open(directory, tasks::add));
        assertThrows(TimeoutException.class, () -> opening.get(500, TimeUnit.MILLISECONDS));
        Files.delete(obstacle);
        opening.get().close();
    }

    /** Links keep hold of the blocks that the last process wrote. Any of them may have been in the page cache alone. */
    @Test
    void aStartThroughThePageCacheReliesOnNoBlockWhoseSyncMayHaveFailed(@TempDir Path parent) throws IOException {
        Path directory = Files.createDirectory(parent.resolve("data"));
        List<String> files = List.of("log-1", "record-end-0", "record-head.0");
        byte[] bytes = new byte[100_000];
        random.nextBytes(bytes);
        for (String file : files) Files.createLink(parent.resolve(file), Files.write(directory.resolve(file), bytes));
        Files.write(directory.resolve("fresh-copy"), new byte[] {1});
        try (FileDisk disk = FileDisk.open(directory, tasks::add, false)) {
            assertEquals(files, disk.list());
            for (String file : files) {
                assertArrayEquals(bytes, Files.readAllBytes(parent.resolve(file)));
                Files.write(parent.resolve(file), new byte[bytes.length]);
                assertArrayEquals(bytes, Files.readAllBytes(directory.resolve(file)), file);
            }
        }
    }

    @Test
    void aStartThroughThePageCacheIsRefusedIfThereIsNoRoomForACopy(@TempDir Path directory) throws IOException {
        Path log = directory.resolve("log-1");
        long tooManyBytes = directory.toFile().getTotalSpace();
        try (var sparse = new RandomAccessFile(log.toFile(), "rw")) {
            sparse.setLength(tooManyBytes);
        }
        var refusal = assertThrows(StorageException.class, () -> FileDisk.open(directory, tasks::add, false));
        assertTrue(String.valueOf(refusal.getMessage()).contains("is full"), refusal.getMessage());
        assertEquals(tooManyBytes, Files.size(log));
        Files.delete(log);
        FileDisk.open(directory, tasks::add, false).close();
    }

    @Test
    void aCopyTakesItsRoomFromTheReserveOfAFullDisk(@TempDir Path directory) throws IOException {
        byte[] bytes = new byte[100_000];
        random.nextBytes(bytes);
        Path log = Files.write(directory.resolve("log-1"), bytes);
        Path former = Files.createLink(directory.resolve("former"), log);
        int reserveBytes = 8 << 20;
        File reserve = Files.write(directory.resolve("reserve"), new byte[reserveBytes])
                .toFile();
        FreshCopies.replace(directory, "log-1", () -> reserveBytes - reserve.length());
        assertFalse(Files.isSameFile(former, log));
        assertArrayEquals(bytes, Files.readAllBytes(log));
        assertTrue(reserve.length() > reserveBytes / 2, "the reserve has " + reserve.length());
    }

    private void writeRecord(Path directory, String name) throws InterruptedException {
        try (FileDisk disk = FileDisk.open(directory, tasks::add)) {
            Storage storage = Storage.open(disk, this, StorageSettings.SMALL);
            var put = new CompletableFuture<Boolean>();
            storage.putRecord(name, new byte[] {1}, () -> put.complete(true));
            runUntil(put::isDone, storage::flush);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsALogThroughRecyclingAndRestarts(boolean direct, @TempDir Path directory) throws InterruptedException {
        byte[] bytes = new byte[5000];
        for (int life = 0; life < 3; life++) {
            try (FileDisk disk = FileDisk.open(directory.resolve("new/data"), tasks::add, direct)) {
                Storage storage = Storage.open(disk, this, StorageSettings.SMALL);
                assertEquals(Map.of(), storage.lost());
                GroupLog log = storage.group(1);
                assertEquals(life * 60L, log.lastIndex());
                if (life > 0) assertArrayEquals(bytes, storage.record("last"));
                for (int i = 0; i < 60; i++) {
                    if (i % 20 == 10) checkpoint(storage, log, bytes);
                    random.nextBytes(bytes);
                    log.append(log.lastIndex() + 1, 1, 0, new Packer().pack(bytes, 0, bytes.length));
                }
                var put = new CompletableFuture<Boolean>();
                storage.putRecord("last", bytes.clone(), () -> put.complete(true));
                runUntil(() -> put.isDone() && storage.durable() == storage.position(), storage::flush);
            }
            tasks.clear();
        }
    }

    private void checkpoint(Storage storage, GroupLog log, byte[] chunk) throws InterruptedException {
        CheckpointWriter writer = log.beginCheckpoint(log.lastIndex(), 1, new byte[0]);
        var before = log.checkpoint();
        for (int i = 0; i < 3; i++) writer.write(chunk, 0, chunk.length);
        writer.finish(made -> log.adopt(Objects.requireNonNull(made)));
        runUntil(() -> log.checkpoint() != before && storage.durable() == storage.position(), storage::flush);
        log.release(log.lastIndex());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsZerosPastTheEndOfAFileOfAnyLength(boolean direct, @TempDir Path directory) throws IOException {
        Files.write(directory.resolve("odd"), new byte[] {1, 2, 3});
        try (FileDisk disk = FileDisk.open(directory, tasks::add, direct)) {
            ByteBuffer buffer = disk.allocate(8192).put(5000, (byte) 9);
            disk.readNow("odd", 0, buffer);
            assertEquals(0x030201, buffer.getLong(0));
            assertEquals(0, buffer.get(5000));
        }
    }

    @Test
    void aFileThatCannotBeExaminedIsWaitedForAndNotLeftOut(@TempDir Path directory, @TempDir Path elsewhere)
            throws Exception {
        try (FileDisk disk = FileDisk.open(directory, tasks::add)) {
            Files.createSymbolicLink(directory.resolve("log-1"), elsewhere.resolve("log-1"));
            var listing = CompletableFuture.supplyAsync(disk::list);
            assertThrows(TimeoutException.class, () -> listing.get(300, TimeUnit.MILLISECONDS));
            Files.createFile(elsewhere.resolve("log-1"));
            assertEquals(List.of("log-1"), listing.get());
        }
    }

    @Test
    void aReadThatStopsShortOfTheEndFails() throws IOException {
        Path shorterThanItSays = Path.of("/sys/devices/system/cpu/online");
        assumeTrue(Files.isReadable(shorterThanItSays) && Files.size(shorterThanItSays) == 4096);
        try (FileChannel channel = FileChannel.open(shorterThanItSays)) {
            assertThrows(IOException.class, () -> OpenFiles.read(channel, 0, ByteBuffer.allocate(4096)));
        }
    }

    @Test
    void aDeletedFileReadsAsZerosAndOneThatIsOutOfReachFails(@TempDir Path directory) throws Exception {
        try (FileDisk disk = FileDisk.open(directory, tasks::add)) {
            Files.createSymbolicLink(directory.resolve("log-2"), directory.resolve("unmounted/log-2"));
            ByteBuffer page = disk.allocate(4096).putLong(0, 1);
            List<Boolean> failed = new ArrayList<>();
            disk.read("log-1", 0, page, failure -> failed.add(failure != null));
            disk.read("log-2", 0, disk.allocate(4096), failure -> failed.add(failure != null));
            runUntil(() -> failed.size() == 2, () -> {});
            assertEquals(List.of(false, true), failed);
            assertEquals(0, page.getLong(0));
        }
    }

    @Test
    void saysWhyAWriteFailed(@TempDir Path directory) throws Exception {
        Files.createDirectory(directory.resolve("taken"));
        try (FileDisk disk = FileDisk.open(directory, tasks::add)) {
            List<String> failures = new ArrayList<>();
            disk.write(Disk.IoQueue.LOG, "taken", 0, disk.allocate(4096), true, failures::add);
            runUntil(() -> !failures.isEmpty(), () -> {});
            assertNotNull(failures.getFirst());
        }
    }

    @Test
    void aDiskThatIsOpenNeedsNoNewThread(@TempDir Path directory) {
        var reader = new CompletableFuture<Thread>();
        try (FileDisk disk = FileDisk.open(directory, _ -> reader.complete(Thread.currentThread()))) {
            Set<Thread> running = Thread.getAllStackTraces().keySet();
            disk.read("file", 0, disk.allocate(disk.blockBytes()), _ -> {});
            assertTrue(running.contains(reader.join()));
        }
    }

    @Test
    void aDirectoryServesOneNodeAtATime(@TempDir Path directory) {
        try (var _ = FileDisk.open(directory, tasks::add)) {
            var refusal = assertThrows(StorageException.class, () -> FileDisk.open(directory, tasks::add));
            assertTrue(String.valueOf(refusal.getMessage()).contains("is in use"));
        }
        FileDisk.open(directory, tasks::add).close();
    }

    private void runUntil(BooleanSupplier condition, Runnable endTurn) throws InterruptedException {
        for (endTurn.run(); !condition.getAsBoolean(); endTurn.run())
            tasks.take().run();
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        CompletableFuture.delayedExecutor(delayNs, TimeUnit.NANOSECONDS, tasks::add)
                .execute(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
