package io.driftwood.torture.machine;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * The control for promise 5: a thread tied to each core, which writes down just when it was kept waiting. A thread that
 * is free to move would miss the stall of one core. One for each disk writes down its small syncs, and one more when the machine was crowded.
 */
public final class CalmSpellMonitor implements AutoCloseable {
    private static final long TICK_US = 500;

    /** Less than this is the ordinary cost of waking a thread, and excuses nothing. */
    private static final long LATE_US = 1_000;

    private static final long SLOT_MS = 100;
    private static final long SYNC_REST_MS = 2;

    private final Recorder recorder;
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private volatile boolean running = true;

    public CalmSpellMonitor(Recorder recorder, List<NodeProcess> nodes) {
        this.recorder = recorder;
        BitSet cores = Os.cores();
        CrowdingSampler crowding = new CrowdingSampler(cores);
        cores.stream().forEach(core -> start(() -> watch(core)));
        start(() -> watch(crowding));
        // Plain directories are all on one disk.
        for (NodeProcess node : nodes) {
            if (node.disk().isMounted() || node == nodes.getFirst()) start(() -> watch(node));
        }
    }

    private void start(Runnable work) {
        threads.add(CompletableFuture.runAsync(
                work, task -> Thread.ofPlatform().daemon().start(task)));
    }

    private void watch(CrowdingSampler crowding) {
        while (running) {
            Recorder.Entry slot = recorder.begin(LoadNames.CONTROL, "crowded", "");
            Clock.sleepMs(SLOT_MS);
            crowding.sinceLast().ifPresent(why -> slot.note(why).done(0));
        }
    }

    private void watch(NodeProcess node) {
        try (FileChannel file = FileChannel.open(node.disk().scratch(), CREATE, WRITE, DELETE_ON_CLOSE)) {
            for (; running; Clock.sleepMs(SYNC_REST_MS)) {
                Recorder.Entry sync = recorder.begin(LoadNames.CONTROL, "synced", node.name());
                file.write(ByteBuffer.allocate(512), 0);
                file.force(false);
                sync.done(0);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void watch(int core) {
        Os.tieThreadTo(core);
        // An ordinary thread would wait behind a collector that was hogging its core, and so excuse that very pause.
        if (!Os.makeThreadUrgent())
            recorder.begin(LoadNames.WATCH, "skipped", "real-time-sentries")
                    .note(
                            "it needs the right to use SCHED_FIFO; without, a busy pause of up to 10 ms can excuse itself")
                    .done(0);
        String key = "core " + core;
        while (running) {
            long dueUs = recorder.clock().nowUs() + TICK_US;
            LockSupport.parkNanos(TICK_US * 1000);
            if (recorder.clock().nowUs() - dueUs > LATE_US)
                recorder.begin(LoadNames.CONTROL, "late", key).since(dueUs).done(0);
        }
    }

    @Override
    public void close() {
        running = false;
        threads.forEach(CompletableFuture::join);
    }
}
