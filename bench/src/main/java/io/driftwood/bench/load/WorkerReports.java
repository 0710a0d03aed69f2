package io.driftwood.bench.load;

import io.driftwood.client.Ref;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The reports from several channels, each channel's in order. One reader takes one message in a round trip, which is too
 * few for a hundred workers, so each worker has a channel and a reader of its own.
 */
final class WorkerReports implements AutoCloseable {
    private static final int CAPACITY = 4096;
    private static final Duration WAIT = Duration.ofMinutes(1);

    private final TypedScope scope;
    private final BlockingQueue<ControlMessage.Report> reports = new ArrayBlockingQueue<>(CAPACITY);
    private final List<Thread> readers = new ArrayList<>();
    private volatile @Nullable RuntimeException failure;

    /** @param scope holds the references that reports carry */
    WorkerReports(TypedScope scope) {
        this.scope = scope;
    }

    void listenTo(Ref channel) {
        readers.add(Thread.startVirtualThread(() -> read(channel)));
    }

    private void read(Ref channel) {
        try {
            while (true) {
                ControlMessage.Report report =
                        ControlChannel.receive(scope, channel, ControlMessage.Report.class, WAIT);
                if (report != null) reports.put(report);
            }
        } catch (InterruptedException e) {
            // The inbox has closed.
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    /** Null if nothing comes in time. */
    ControlMessage.@Nullable Report next(Duration timeout) throws InterruptedException {
        RuntimeException failed = failure;
        if (failed != null) throw failed;
        return reports.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        readers.forEach(Thread::interrupt);
    }
}
