package io.driftwood.server.disk;

import io.driftwood.storage.Disk;
import io.driftwood.wire.DiskWrites;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs one queue's operations in order. Storage bounds how many it has waiting. */
final class IoThread {
    private static final int MAX_SPARE_WRITES = 16;

    interface Operation {
        void run(OpenFiles files) throws IOException;
    }

    /** It goes to this thread to be performed, and back to the loop to be run. */
    private abstract static class Task implements Runnable {
        String file = "";
        Disk.Completion completion = _ -> {};

        @Nullable
        String failure;

        abstract void perform(OpenFiles files) throws IOException;

        @Override
        public void run() {
            completion.completed(failure);
        }
    }

    /** There are thousands of these a second, so they are used again. */
    private final class Write extends Task {
        @Nullable
        ByteBuffer from;

        long offset;
        int bytes;
        boolean sync;
        long tookNs;

        @Override
        void perform(OpenFiles files) throws IOException {
            long startNs = System.nanoTime();
            tookNs = 0;
            files.write(file, offset, Objects.requireNonNull(from), sync);
            tookNs = System.nanoTime() - startNs;
        }

        @Override
        public void run() {
            if (failure == null) count(bytes, tookNs);
            from = null;
            super.run();
            if (spareWrites.size() < MAX_SPARE_WRITES) spareWrites.push(this);
        }
    }

    private final ConcurrentLinkedQueue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final OpenFiles files;
    private final Executor loop;
    private final Thread thread;
    private volatile boolean closed;

    // The loop's.
    private final ArrayDeque<Write> spareWrites = new ArrayDeque<>();
    private long writtenBytes;
    private long writes;
    private long writingNs;
    private long stalledNs;

    IoThread(String name, OpenFiles files, Executor loop) {
        this.files = files;
        this.loop = loop;
        thread = Thread.ofPlatform().name(name).daemon().stackSize(256 << 10).unstarted(this::run);
        // Not at its first use: by then the process may be short of threads.
        thread.start();
    }

    void write(String file, long offset, ByteBuffer from, boolean sync, Disk.Completion completion) {
        Write write = spareWrites.isEmpty() ? new Write() : spareWrites.pop();
        write.from = from;
        write.offset = offset;
        write.bytes = from.limit();
        write.sync = sync;
        submit(write, file, completion);
    }

    void submit(String file, Operation operation, Disk.Completion completion) {
        var task = new Task() {
            @Override
            void perform(OpenFiles files) throws IOException {
                operation.run(files);
            }
        };
        submit(task, file, completion);
    }

    private void submit(Task task, String file, Disk.Completion completion) {
        task.file = file;
        task.completion = completion;
        tasks.add(task);
        LockSupport.unpark(thread);
    }

    /** On the loop, for each write of its queue that has succeeded. */
    void count(int bytes, long tookNs) {
        writtenBytes += bytes;
        writes++;
        writingNs += tookNs;
        if (tookNs > DiskWrites.STALL_NS) stalledNs += tookNs;
    }

    /** As if each were a sync. */
    DiskWrites writes() {
        return new DiskWrites(writtenBytes, writes, writingNs, stalledNs);
    }

    private void run() {
        while (!closed) {
            Task task = tasks.poll();
            if (task == null) {
                LockSupport.park(this);
                continue;
            }
            task.failure = attempt(task);
            if (!closed) loop.execute(task);
        }
        try {
            files.close();
        } catch (IOException e) {
            // Whatever had to be durable has been synced.
        }
    }

    private @Nullable String attempt(Task task) {
        try {
            task.perform(files);
            return null;
        } catch (IOException | RuntimeException e) {
            return task.file + ": " + (e.getClass() == IOException.class ? e.getMessage() : e);
        }
    }

    /** Waits for the operation under way, and drops the rest as a crash would. */
    void close() throws InterruptedException {
        closed = true;
        LockSupport.unpark(thread);
        if (thread.isAlive()) thread.join();
    }
}
