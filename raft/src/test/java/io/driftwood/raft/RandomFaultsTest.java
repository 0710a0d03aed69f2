package io.driftwood.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.testing.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One group under dense faults and moves, then healed. {@code -Dseeds=N} runs more, and {@code -Dfrom=S} others. */
@Slow
class RandomFaultsTest {
    private static final int NODES = 7;

    @Test
    void nothingIsLostAndItRecovers() {
        int from = Integer.getInteger("from", 0);
        for (int seed = from; seed < from + Integer.getInteger("seeds", 60); seed++) {
            try {
                new Run(seed).run();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
            }
        }
    }

    private static final class Run {
        private final Cluster cluster;
        private final int members;
        private final List<MemoryDisk> oldDisks = new ArrayList<>();
        private final boolean forces;
        private final List<TestNode> gone = new ArrayList<>();
        private boolean diskLost;

        Run(int seed) {
            members = seed % 4 == 0 ? 5 : 3;
            forces = seed % 3 == 1;
            cluster = new Cluster(seed, NODES, members, ReplicationSettings.SMALL);
            for (TestNode node : cluster.nodes) oldDisks.add(node.copyOfDisk());
        }

        void run() {
            for (int step = 0; step < 60; step++) {
                if (forces && step == 25) force();
                if (step == 35 && forces) welcomeBack();
                fault(cluster.node(1 + cluster.random.nextInt(NODES)));
                gone.forEach(TestNode::crash);
                cluster.run(1 + cluster.random.nextInt(cluster.random.nextBoolean() ? 30 : 900));
            }
            heal();
            cluster.settle();
            cluster.awaitWrite();
            cluster.writing = false;
            cluster.await(
                    "tidying",
                    () -> cluster.history.openMachines
                                    == cluster.placement.nodes().size()
                            && cluster.isSettled());
            cluster.run(1000);
            for (int node : cluster.placement.nodes()) {
                History.Machine machine = cluster.node(node).machine();
                assertEquals(cluster.history.acknowledged, machine == null ? -1 : machine.count);
            }
        }

        private void fault(TestNode node) {
            switch (cluster.random.nextInt(18)) {
                case 0 -> node.kill();
                case 1, 2 -> node.restartWith(node.copyOfDisk());
                case 3 -> node.pause(true);
                case 4 -> cluster.isolate(node.id);
                case 5 -> cluster.cuts.add(List.of(node.id, 1 + cluster.random.nextInt(NODES)));
                case 6 -> {
                    cluster.loss = cluster.random.nextDouble(0.3);
                    cluster.jitterNs = 1L << cluster.random.nextInt(29);
                }
                case 7 -> cluster.nodes.forEach(each -> each.restartWith(each.copyOfDisk()));
                case 8 -> oldDisks.set(node.id - 1, node.copyOfDisk());
                case 9, 10 -> loseDisk(node);
                case 11 -> move();
                case 12 -> cluster.writing = !cluster.writing;
                case 13, 14 -> node.diskDelayNs = 1L << cluster.random.nextInt(20, 30);
                default -> heal();
            }
        }

        /** A majority goes with writes that the rest lack, and comes back only after the group has been forced on. */
        private void force() {
            heal();
            cluster.run(1000);
            cluster.settle();
            List<Integer> placed = cluster.placement.nodes();
            List<Integer> next = new ArrayList<>(placed.subList(members / 2 + 1, members));
            cluster.isolate(next.getFirst());
            cluster.run(cluster.random.nextInt(500));
            long survived = 0;
            for (int node : next) survived = Math.max(survived, cluster.node(node).durableCount);
            for (int node : placed) if (!next.contains(node)) gone.add(cluster.node(node));
            gone.forEach(TestNode::crash);
            for (int node = 1; node <= NODES && next.size() < 3; node++) if (!placed.contains(node)) next.add(node);
            int epoch = cluster.placement.epoch() + 1;
            cluster.history.rewindTo(survived, epoch);
            cluster.forceOn(next);
        }

        private void welcomeBack() {
            heal();
            gone.forEach(TestNode::crash);
            gone.clear();
            cluster.settle();
        }

        /** One at a time: the next only once the group has been whole again, and seen to work. */
        private void loseDisk(TestNode node) {
            if (!gone.isEmpty()) return;
            if (diskLost) {
                heal();
                cluster.awaitWrite();
                cluster.run(1000);
                cluster.settle();
            }
            diskLost = true;
            cluster.lostDisks.add(node.id);
            node.restartWith(cluster.random.nextBoolean() ? node.emptyDisk() : oldDisks.get(node.id - 1));
        }

        private void move() {
            if (!gone.isEmpty()) return;
            List<Integer> nodes =
                    new ArrayList<>(IntStream.rangeClosed(1, NODES).boxed().toList());
            Collections.shuffle(nodes, new Random(cluster.random.nextLong()));
            cluster.place(new GroupPlacement(nodes.subList(0, members), cluster.placement.epoch(), List.of()));
        }

        private void heal() {
            cluster.cuts.clear();
            cluster.loss = 0;
            cluster.jitterNs = 1;
            cluster.writing = true;
            for (TestNode node : cluster.nodes) {
                node.diskDelayNs = 0;
                node.start();
                node.pause(false);
            }
        }
    }
}
