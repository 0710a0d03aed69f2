package io.driftwood.torture.machine;

import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The control for the measurements of time: threads that have nothing to do with Driftwood, and write down how long
 * the machine kept them waiting. They share a process with the proxy, so they see its pauses too.
 */
public final class ControlSampler implements AutoCloseable {
    private static final int SLEEPERS = 4;
    private static final long SAMPLE_US = 100_000;
    private static final long TICK_NS = 1_000_000;

    private final Recorder recorder;
    private final FileChannel file;
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private volatile boolean running = true;

    /** @param scratch a file on the disk that the nodes use */
    public ControlSampler(Recorder recorder, Path scratch) {
        this.recorder = recorder;
        try {
            file = FileChannel.open(
                    scratch, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (int i = 0; i < SLEEPERS; i++) start("sleep", ControlSampler::oversleepNs);
        start("sync", this::syncNs);
    }

    private void start(String op, LongSupplier measure) {
        threads.add(CompletableFuture.runAsync(
                () -> sample(op, measure), task -> Thread.ofPlatform().daemon().start(task)));
    }

    private void sample(String op, LongSupplier measure) {
        Clock clock = recorder.clock();
        while (running) {
            Recorder.Entry entry = recorder.begin(LoadNames.CONTROL, op, "");
            long worstNs = 0;
            for (long end = clock.nowUs() + SAMPLE_US; clock.nowUs() < end; )
                worstNs = Math.max(worstNs, measure.getAsLong());
            entry.done(worstNs / 1000);
        }
    }

    private static long oversleepNs() {
        long due = System.nanoTime() + TICK_NS;
        LockSupport.parkNanos(TICK_NS);
        return System.nanoTime() - due;
    }

    private long syncNs() {
        Clock.sleepMs(10);
        long start = System.nanoTime();
        try {
            file.write(ByteBuffer.allocate(512), 0);
            file.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return System.nanoTime() - start;
    }

    @Override
    public void close() {
        running = false;
        threads.forEach(CompletableFuture::join);
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
