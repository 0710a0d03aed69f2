package io.driftwood.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.storage.MemoryDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One group under dense faults and moves, then healed. {@code -Dseeds=N} runs more, and {@code -Dfrom=S} others. */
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
        private boolean diskLost;

        Run(int seed) {
            members = seed % 4 == 0 ? 5 : 3;
            cluster = new Cluster(seed, NODES, members, ReplicationSettings.SMALL);
            for (TestNode node : cluster.nodes) oldDisks.add(node.copyOfDisk());
        }

        void run() {
            for (int step = 0; step < 60; step++) {
                fault(cluster.node(1 + cluster.random.nextInt(NODES)));
                cluster.run(1 + cluster.random.nextInt(cluster.random.nextBoolean() ? 30 : 900));
            }
            heal();
            cluster.settle();
            cluster.awaitWrite();
            cluster.writing = false;
            cluster.await("tidying", () -> cluster.history.openMachines == members && cluster.isSettled());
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

        /** One at a time: the next only once the group has been whole again, and seen to work. */
        private void loseDisk(TestNode node) {
            if (diskLost) {
                heal();
                cluster.awaitWrite();
                cluster.run(1000);
                cluster.settle();
            }
            diskLost = true;
            node.restartWith(cluster.random.nextBoolean() ? node.emptyDisk() : oldDisks.get(node.id - 1));
        }

        private void move() {
            List<Integer> nodes =
                    new ArrayList<>(IntStream.rangeClosed(1, NODES).boxed().toList());
            Collections.shuffle(nodes, new Random(cluster.random.nextLong()));
            cluster.place(new Placement(nodes.subList(0, members), 0, List.of()));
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
