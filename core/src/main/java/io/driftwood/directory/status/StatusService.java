package io.driftwood.directory.status;

import io.driftwood.directory.AdminRequest;
import io.driftwood.platform.Loop;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Answers those who ask for the cluster's status, or its programs. Writing one takes milliseconds, in a large cluster or in cold code,
 * and the loop also serves shards. So it is written off the loop, once for all who asked before it was begun.
 */
public final class StatusService {
    private static final int MAX_WAITING = 4096;
    private static final int MAX_TURN_BYTES = 1 << 20;
    /** Any program may ask, and followers need that thread too. */
    private static final long REST_NS_PER_64_NODES = 20_000_000;

    private final Loop loop;
    private final Supplier<StatusSnapshot> snapshots;
    private final List<AdminRequest> waiting = new ArrayList<>();
    private final ArrayDeque<AdminRequest> answering = new ArrayDeque<>();
    private boolean busy;

    public StatusService(Loop loop, Supplier<StatusSnapshot> snapshots) {
        this.loop = loop;
        this.snapshots = snapshots;
    }

    public void handle(AdminRequest request) {
        if (!request.fitsBehind(waiting.size(), MAX_WAITING)) return; // as if it had been lost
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
        answering.addAll(waiting);
        waiting.clear();
        StatusSnapshot snapshot = snapshots.get();
        Writer status = new Writer();
        Writer programs = new Writer();
        long restNs = snapshot.map().nodes().size() / 64 * REST_NS_PER_64_NODES;
        Runnable write = () -> {
            snapshot.status().write(status);
            programs.list(snapshot.programs(), ClusterStatus.Program::write);
        };
        loop.offload(write, () -> answer(status, programs, restNs));
    }

    /** M4: with many programs an answer is megabytes, and thousands may be owed. */
    private void answer(Writer status, Writer programs, long restNs) {
        for (int bytes = 0; bytes < MAX_TURN_BYTES && !answering.isEmpty(); ) {
            AdminRequest request = answering.remove();
            Writer body = request.command() == AdminCommand.PROGRAMS ? programs : status;
            request.answer(out -> out.raw(body.array(), 0, body.length()));
            bytes += body.length();
        }
        if (answering.isEmpty()) loop.schedule(restNs, this::writeNext);
        else loop.schedule(0, () -> answer(status, programs, restNs));
    }
}
