package io.driftwood.simulator.fuzz;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.node.HostProcess;
import io.driftwood.node.NodeSettings;
import io.driftwood.node.ServerNode;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.raft.ReplicationSettings;
import io.driftwood.shard.ShardObserver;
import io.driftwood.simulator.disk.SimulatedDisk;
import io.driftwood.storage.StorageSettings;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Three nodes on a perfect network, in this thread. Whatever an actor throws, but for a malformed frame, comes out. */
final class SmallCluster implements AutoCloseable {
    static final List<String> SEEDS = List.of("a:1", "b:1", "c:1");

    private static final long HOP_NS = 100_000;

    final List<ServerNode> nodes = new ArrayList<>();
    private final TreeMap<Long, ArrayDeque<Runnable>> timers = new TreeMap<>();
    private final Map<String, Party> listeners = new HashMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNs;

    SmallCluster() {
        for (String address : SEEDS) {
            Party party = new Party(Link.Role.NODE);
            var settings = NodeSettings.of("fuzzed", address, address, SEEDS, 64 << 20)
                    .with(StorageSettings.SMALL)
                    .with(ReplicationSettings.SMALL);
            var disk = new SimulatedDisk(random.split()).mount(party);
            ServerNode node = new ServerNode(settings, party, party, disk, HostProcess.NONE, ShardObserver.NONE);
            party.actor = node;
            party.schedule(0, node::start);
            party.schedule(0, node::found);
            listeners.put(address, party);
            nodes.add(node);
        }
        runUntil("the cluster settles", () -> {
            ClusterStatus now = status();
            return now != null && now.ready() && now.settled();
        });
    }

    @Nullable
    ClusterStatus status() {
        return nodes.stream()
                .map(ServerNode::status)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    CompletableFuture<Driftwood> connect(Party party, Options options) {
        var embedded = Driftwood.embed(options, party, party, () -> party.schedule(0, () -> {}));
        party.actor = embedded.actor();
        party.schedule(0, () -> {});
        return embedded.connected();
    }

    <T> T await(CompletableFuture<T> future) {
        runUntil("a call ends", future::isDone);
        return future.join();
    }

    void run(long ns) {
        long endNs = nowNs + ns;
        runUntil("time passes", () -> timers.firstKey() > endNs);
        nowNs = endNs;
    }

    void runUntil(String what, BooleanSupplier condition) {
        for (long deadlineNs = nowNs + 120_000_000_000L; !condition.getAsBoolean(); ) {
            var first = timers.firstEntry();
            nowNs = first.getKey();
            if (nowNs > deadlineNs) throw new AssertionError("waited in vain until " + what + ": " + status());
            Runnable task = first.getValue().removeFirst();
            if (first.getValue().isEmpty()) timers.remove(nowNs);
            task.run();
        }
    }

    @Override
    public void close() {
        nodes.forEach(ServerNode::close);
    }

    /** One actor's loop and network. */
    final class Party implements Loop, Network {
        private final Link.Role role;
        private final Map<String, Link> links = new HashMap<>();

        @Nullable
        Actor actor;
        /** Changes each frame that arrives. */
        UnaryOperator<byte[]> tamper = frame -> frame;

        Party(Link.Role role) {
            this.role = role;
        }

        @Override
        public long nanoTime() {
            return nowNs;
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            timers.computeIfAbsent(nowNs + Math.max(0, delayNs), _ -> new ArrayDeque<>())
                    .addLast(() -> {
                        if (actor == null) return;
                        task.run();
                        if (actor != null && actor.endTurn()) schedule(HOP_NS, () -> {});
                    });
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public Link link(String address) {
            return links.computeIfAbsent(
                    address, _ -> new Pipe(this, listeners.getOrDefault(address, new Party(Link.Role.NODE)), null));
        }
    }

    private static final class Pipe implements Link {
        private final Party to;
        private final Pipe back;

        Pipe(Party from, Party to, @Nullable Pipe back) {
            this.to = to;
            this.back = back != null ? back : new Pipe(to, from, this);
        }

        @Override
        public Role role() {
            return to.role;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            byte[] copy = Arrays.copyOfRange(frame, offset, offset + length);
            to.schedule(HOP_NS, () -> {
                Actor actor = requireNonNull(to.actor);
                try {
                    actor.receive(back, Reader.of(to.tamper.apply(copy)));
                } catch (MalformedException e) {
                    actor.disconnected(back);
                }
            });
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
}
