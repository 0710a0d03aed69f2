package io.driftwood.directory.status;

import io.driftwood.directory.AdminRequest;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Answers those who ask for the cluster's status. Writing one takes milliseconds, in a large cluster or in cold code,
 * and the loop also serves shards. So it is written off the loop, once for all who asked before it was begun.
 */
public final class StatusService {
    private static final int MAX_WAITING = 4096;
    /** Any program may ask, and followers need that thread too. */
    private static final long REST_NS_PER_64_NODES = 20_000_000;

    private final Loop loop;
    private final Supplier<StatusSnapshot> snapshots;
    private final List<AdminRequest> waiting = new ArrayList<>();
    private boolean busy;

    public StatusService(Loop loop, Supplier<StatusSnapshot> snapshots) {
        this.loop = loop;
        this.snapshots = snapshots;
    }

    public void handle(AdminRequest request) {
        if (waiting.size() == MAX_WAITING) return; // as if it had been lost
        waiting.add(request);
        if (!busy) writeNext();
    }

    /** Those who wait will ask the next coordinator. */
    public void stop() {
        waiting.clear();
    }

    private void writeNext() {
        busy = !waiting.isEmpty();
        if (!busy) return;
        List<AdminRequest> requests = List.copyOf(waiting);
        waiting.clear();
        StatusSnapshot snapshot = snapshots.get();
        Writer status = new Writer();
        loop.offload(() -> snapshot.status().write(status), () -> {
            for (AdminRequest request : requests) request.answer(out -> out.raw(status.array(), 0, status.length()));
            loop.schedule(snapshot.map().nodes().size() / 64 * REST_NS_PER_64_NODES, this::writeNext);
        });
    }
}
