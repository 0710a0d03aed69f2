package io.driftwood.server.disk;

import io.driftwood.storage.Disk;
import java.io.IOException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs one queue's operations in order. Storage bounds how many it has waiting. The thread starts on first use. */
final class IoThread {
    interface Operation {
        void run(OpenFiles files) throws IOException;
    }

    private record Task(String file, Operation operation, Disk.Completion completion) {}

    private final ConcurrentLinkedQueue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final OpenFiles files;
    private final Executor loop;
    private final Thread thread;
    private boolean started;
    private volatile boolean closed;

    IoThread(String name, OpenFiles files, Executor loop) {
        this.files = files;
        this.loop = loop;
        thread = Thread.ofPlatform().name(name).daemon().stackSize(256 << 10).unstarted(this::run);
    }

    void submit(String file, Operation operation, Disk.Completion completion) {
        tasks.add(new Task(file, operation, completion));
        if (!started) thread.start();
        started = true;
        LockSupport.unpark(thread);
    }

    private void run() {
        while (!closed) {
            Task task = tasks.poll();
            if (task == null) {
                LockSupport.park(this);
                continue;
            }
            String failure = attempt(task.file, task.operation);
            if (!closed) loop.execute(() -> task.completion.completed(failure));
        }
        attempt("", OpenFiles::close);
    }

    private @Nullable String attempt(String file, Operation operation) {
        try {
            operation.run(files);
            return null;
        } catch (IOException | RuntimeException e) {
            return file + ": " + (e.getClass() == IOException.class ? e.getMessage() : e);
        }
    }

    /** Waits for the operation under way, and drops the rest as a crash would. */
    void close() throws InterruptedException {
        closed = true;
        LockSupport.unpark(thread);
        if (thread.isAlive()) thread.join();
    }
}
