package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.storage.Disk.IoQueue;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.Reader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AioQueueTest implements Actor {
    private final AtomicInteger wakeUps = new AtomicInteger();
    private final EventLoop loop = EventLoop.forClient("test", Link.Role.PROGRAM, Credentials.NONE);
    private Path directory;
    private FileDisk disk;

    @BeforeEach
    void open(@TempDir Path temporary) {
        directory = temporary;
        disk = FileDisk.open(directory, task -> {
            wakeUps.incrementAndGet();
            loop.execute(task);
        });
        loop.start(() -> this);
        assumeTrue(
                CompletableFuture.supplyAsync(() -> disk.submitFrom(loop), loop).join(),
                "this system has no asynchronous I/O");
    }

    @AfterEach
    void close() {
        loop.close();
        disk.close();
    }

    @Test
    void aFileIsOverwrittenWithoutItsThread() throws Exception {
        for (int block = 0; block < 50; block++) assertEquals(Optional.empty(), write(IoQueue.LOG, block, 1));
        wakeUps.set(0);
        for (int block = 0; block < 50; block++) assertEquals(Optional.empty(), write(IoQueue.LOG, block, block));
        assertTrue(wakeUps.get() < 50, wakeUps + " wake-ups");
        for (int block = 0; block < 50; block++) assertEquals(block, firstByteOf(block));
    }

    @Test
    void aFileStillGrows() throws Exception {
        for (int block = 0; block < 50; block++) assertEquals(Optional.empty(), write(IoQueue.LOG, block, block));
        for (int block = 0; block < 50; block++) assertEquals(block, firstByteOf(block));
    }

    @Test
    void aFileThatSomeoneHasDeletedIsMadeAgain() throws Exception {
        for (int i = 0; i < 5; i++) write(IoQueue.LOG_END, 0, 1);
        Files.delete(directory.resolve("file"));
        while (!Files.exists(directory.resolve("file"))) assertEquals(Optional.empty(), write(IoQueue.LOG_END, 0, 2));
        assertEquals(2, firstByteOf(0));
    }

    @Test
    void aWriteThatTheKernelRefusesFailsInWordsAndTheNextSucceeds() throws Exception {
        for (int i = 0; i < 5; i++) write(IoQueue.LOG, 0, 1);
        assertTrue(write(IoQueue.LOG, -1, 2).orElseThrow().startsWith("file: "));
        assertEquals(Optional.empty(), write(IoQueue.LOG, 0, 3));
        assertEquals(3, firstByteOf(0));
    }

    /** Returns why it failed, if it did. */
    private Optional<String> write(IoQueue queue, long block, int value) throws Exception {
        var done = new CompletableFuture<Optional<String>>();
        var bytes = disk.allocate(disk.blockBytes()).put(0, (byte) value);
        loop.execute(() -> disk.write(
                queue,
                "file",
                block * disk.blockBytes(),
                bytes,
                true,
                failure -> done.complete(Optional.ofNullable(failure))));
        return done.get();
    }

    private int firstByteOf(int block) throws IOException {
        return Files.readAllBytes(directory.resolve("file"))[block * disk.blockBytes()];
    }

    @Override
    public void receive(Link from, Reader frame) {}

    @Override
    public void disconnected(Link link) {}

    @Override
    public boolean endTurn() {
        return false;
    }
}
