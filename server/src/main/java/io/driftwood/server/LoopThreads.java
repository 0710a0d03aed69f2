package io.driftwood.server;

import io.driftwood.node.HostProcess;
import io.driftwood.server.disk.FileDisk;
import io.driftwood.transport.EventLoop;
import io.driftwood.transport.Traffic;
import io.driftwood.wire.DiskWrites;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The loops that a node has beside its main one, each with a thread, and its own queues to the disk. */
final class LoopThreads {
    private final EventLoop main;
    private final FileDisk directory;
    /** It grows only while the node is being made. */
    private final List<Added> added = new CopyOnWriteArrayList<>();

    private record Added(EventLoop loop, FileDisk disk) {}

    LoopThreads(EventLoop main, FileDisk directory) {
        this.main = main;
        this.directory = directory;
    }

    HostProcess.AddedLoop add() {
        EventLoop loop = main.sibling("driftwood-loop").cpuClock(new CpuClock()::at);
        FileDisk disk = directory.forLoop(loop);
        added.add(new Added(loop, disk));
        // A node that has broken an invariant on any loop could give wrong answers, so the whole of it stops.
        var _ = loop.stopped().whenComplete((_, thrown) -> {
            if (thrown != null)
                main.execute(() -> {
                    throw new IllegalStateException("one of the node's loops has failed", thrown);
                });
        });
        return new HostProcess.AddedLoop(
                loop,
                disk,
                actor -> loop.start(() -> {
                    disk.submitFrom(loop);
                    return actor;
                }));
    }

    /** The main loop's traffic, with the turns of all. */
    Traffic traffic() {
        Traffic all = main.traffic();
        for (Added other : added) all = all.withTurnsOf(other.loop.traffic());
        return all;
    }

    /** Of all the loops. The others' figures are read without asking them, and may be a moment old. */
    DiskWrites writes() {
        DiskWrites all = directory.writes();
        for (Added other : added) all = all.plus(other.disk.writes());
        return all;
    }

    void close() {
        for (Added other : added) other.loop.close();
        for (Added other : added) other.disk.close();
    }
}
