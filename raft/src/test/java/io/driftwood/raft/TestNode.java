package io.driftwood.raft;

import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.VersionRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A machine of a {@link Cluster}: a disk, and the process that runs on it, if any. */
final class TestNode {
    final int id;
    long diskDelayNs;
    long turnNs = 10_000;

    /** How long its state machine takes over each entry. */
    long applyNs;

    /** See {@link Replication#replicateThenApply}. */
    Consumer<Replication> proposer = _ -> {};

    Runnable afterEarlySend = () -> {};

    /** While it is not null, what its loop offloads waits here. */
    @Nullable
    List<Runnable> heldOffloads;

    private long busyUntilNs;
    private final Cluster cluster;
    private MemoryDisk disk;
    private @Nullable Boot process;

    private record Wire(Cluster cluster, int from, int to) implements Link {
        @Override
        public Role role() {
            return Role.NODE;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            cluster.send(from, to, Arrays.copyOfRange(frame, offset, offset + length));
            return true;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public int queuedBytes() {
            return 0;
        }
    }

    private final Link[] links = new Link[16];

    private final class Boot {
        final Identity identity = new Identity(id, cluster.random.nextLong() | 1);
        final List<Runnable> backlog = new ArrayList<>();
        final Storage storage;
        final Replication replication;
        boolean paused;
        boolean turnDue;

        Boot() {
            Loop loop = loop(this, false);
            disk = disk.copy(loop(this, true));
            storage = Storage.open(disk, loop, StorageSettings.SMALL);
            replication = new Replication(
                    identity,
                    loop,
                    to -> links[to],
                    storage,
                    group -> cluster.history.new Machine(group, TestNode.this::spendOnEntry),
                    cluster.settings);
            replication.useProtocol(VersionRange.SPOKEN.newest());
            replication.locate(cluster.sites);
        }

        void run(Runnable task) {
            if (process != this) return;
            if (paused) {
                backlog.add(task);
                return;
            }
            task.run();
            if (turnDue) return;
            turnDue = true;
            cluster.after(Math.max(turnNs, busyUntilNs - cluster.nowNs), this::endTurn);
        }

        private void endTurn() {
            turnDue = false;
            if (process != this || paused) return;
            replication.replicateThenApply(() -> proposer.accept(replication), afterEarlySend);
            boolean more = replication.endTurn();
            storage.flush();

            if (more) run(() -> {});
        }
    }

    TestNode(Cluster cluster, int id) {
        this.cluster = cluster;
        this.id = id;
        for (int to = 0; to < links.length; to++) links[to] = new Wire(cluster, id, to);
        disk = new MemoryDisk(loop(null, true));
        process = new Boot();
    }

    private boolean spendOnEntry(long deadlineNs) {
        if (applyNs == 0) return true;
        if (busyUntilNs > deadlineNs) return false;
        busyUntilNs = Math.max(cluster.nowNs, busyUntilNs) + applyNs;
        return true;
    }

    private Loop loop(@Nullable Boot owner, boolean forDisk) {
        return new Loop() {
            private long lastDueNs;

            @Override
            public long nanoTime() {
                return Math.max(cluster.nowNs, busyUntilNs);
            }

            @Override
            public void schedule(long delayNs, Runnable task) {
                if (owner == null) return;
                // A disk finishes its work in order, however its speed changes.
                lastDueNs = Math.max(lastDueNs, cluster.nowNs + delayNs + diskDelayNs);
                cluster.after(forDisk ? lastDueNs - cluster.nowNs : delayNs, () -> owner.run(task));
            }

            @Override
            public void offloadSteps(BooleanSupplier step, Runnable then) {
                if (heldOffloads == null) Loop.super.offloadSteps(step, then);
                else heldOffloads.add(() -> Loop.super.offloadSteps(step, then));
            }

            @Override
            public RandomGenerator random() {
                return cluster.random;
            }
        };
    }

    Identity process() {
        return Objects.requireNonNull(process).identity;
    }

    Storage storage() {
        return Objects.requireNonNull(process).storage;
    }

    boolean isUp() {
        return process != null;
    }

    void deliver(Consumer<Replication> event) {
        Boot target = process;
        if (target != null) target.run(() -> event.accept(target.replication));
    }

    void place(GroupPlacement placement) {
        deliver(replication -> replication.place(Cluster.GROUP, placement));
    }

    void work() {
        if (process == null || process.paused || !isLeading()) return;
        deliver(replication -> {
            Group group = Objects.requireNonNull(replication.group(Cluster.GROUP));
            byte[] entry = new byte[cluster.random.nextInt(50) == 0 ? 5000 : cluster.random.nextInt(200)];
            cluster.random.nextBytes(entry);
            if (group.canPropose()) group.propose(entry, entry.length);
            Objects.requireNonNull(machine()).read();
        });
    }

    History.@Nullable Machine machine() {
        return process == null ? null : (History.Machine) process.replication.machine(Cluster.GROUP);
    }

    boolean isLeading() {
        Group group = process == null ? null : process.replication.group(Cluster.GROUP);
        return group != null && group.isLeading();
    }

    @Nullable
    MemberStatus status() {
        return process == null ? null : process.replication.status(Cluster.GROUP);
    }

    Member member() {
        return (Member) Objects.requireNonNull(
                Objects.requireNonNull(process).replication.group(Cluster.GROUP));
    }

    void pause(boolean paused) {
        Boot target = process;
        if (target == null) return;
        target.paused = paused;
        List<Runnable> waiting = List.copyOf(target.backlog);
        target.backlog.clear();
        waiting.forEach(target::run);
        target.run(() -> {});
    }

    /** The machine loses power: nobody is told. */
    void crash() {
        if (process != null) process.replication.close();
        process = null;
    }

    /** The process dies, and its peers' connections say so. */
    void kill() {
        crash();
        for (TestNode other : cluster.nodes) other.deliver(replication -> replication.disconnected(other.links[id]));
    }

    /** Says farewell, and dies once that has been heard, or after a second. */
    void stop() {
        boolean[] isHeard = {process == null};
        deliver(replication -> replication.sayFarewell(() -> isHeard[0] = true));
        cluster.runUntil(1000, () -> isHeard[0]);
        if (!isHeard[0]) deliver(Replication::giveUpOnAnswers);
        cluster.runUntil(1000, () -> isHeard[0]);
        kill();
    }

    void start() {
        if (process != null) return;
        process = new Boot();
        place(cluster.placement);
    }

    /** As a node whose map is from before the group was made. */
    void startUnplaced() {
        process = new Boot();
    }

    void restartWithin(long memoryBytes, long waitMs) {
        kill();
        process = new Boot();
        process.replication.restoreWithin(new RestoreRoom(memoryBytes), waitMs * 1_000_000);
        place(cluster.placement);
    }

    MemoryDisk disk() {
        return disk;
    }

    MemoryDisk copyOfDisk() {
        return disk.copy(loop(null, true));
    }

    void restartWith(MemoryDisk other) {
        crash();
        disk = other;
        start();
    }

    MemoryDisk emptyDisk() {
        return new MemoryDisk(loop(null, true));
    }
}
