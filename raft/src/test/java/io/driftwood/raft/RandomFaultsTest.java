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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One group under dense faults and moves, then healed. {@code -Dseeds=N} runs more, and {@code -Dfrom=S} others. */
@Slow
class RandomFaultsTest {
    private static final int NODES = 7;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nothingIsLostAndItRecovers(boolean withFarewells) {
        int from = Integer.getInteger("from", 0);
        for (int seed = from; seed < from + Integer.getInteger("seeds", 60); seed++) {
            try {
                new Run(seed).run(withFarewells);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
            }
        }
    }

    private static final class Run {
        private final Cluster cluster;
        private final int members;
        private final List<MemoryDisk> oldDisks = new ArrayList<>();
        private final boolean losesNodes;
        private final List<TestNode> gone = new ArrayList<>();
        private boolean diskLost;

        Run(int seed) {
            members = seed % 4 == 0 ? 5 : 3;
            losesNodes = seed % 3 == 1;
            cluster = new Cluster(seed, NODES, members, ReplicationSettings.SMALL);
            for (TestNode node : cluster.nodes) oldDisks.add(node.copyOfDisk());
        }

        void run(boolean withFarewells) {
            for (int step = 0; step < 60; step++) {
                if (losesNodes && (step == 15 || step == 40)) loseNodes();
                if (losesNodes && (step == 25 || step == 50)) welcomeBack();
                fault(cluster.node(1 + cluster.random.nextInt(NODES)));
                if (withFarewells && cluster.random.nextBoolean()) restartAMember();
                gone.forEach(TestNode::crash);
                if (!gone.isEmpty() && cluster.random.nextBoolean()) cluster.recoverWithout(silent());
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

        private void restartAMember() {
            List<Integer> placed = cluster.placement.nodes();
            TestNode node = cluster.node(placed.get(cluster.random.nextInt(placed.size())));
            gone.forEach(TestNode::crash);
            node.stop();
            if (cluster.random.nextBoolean()) oldDisks.set(node.id - 1, node.copyOfDisk());
            node.start();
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

        /**
         * A minority goes, or one of a group that has shrunk to two. The rest restart, and an operator takes the group on
         * without them, as often as it takes. No write may be lost.
         */
        private void loseNodes() {
            heal();
            cluster.run(1000);
            cluster.settle();
            if (cluster.random.nextBoolean()) {
                cluster.place(
                        cluster.placement.epoch(),
                        cluster.placement.nodes().getFirst(),
                        cluster.placement.nodes().getLast());
                cluster.run(1000);
                cluster.settle();
            }
            List<Integer> placed = new ArrayList<>(cluster.placement.nodes());
            Collections.shuffle(placed, new Random(cluster.random.nextLong()));
            cluster.isolate(placed.getLast());
            cluster.run(cluster.random.nextInt(500));
            for (int node : placed.subList(0, placed.size() / 2)) gone.add(cluster.node(node));
            for (int node : placed) cluster.node(node).crash();
        }

        /** The operator is hasty, and names as gone any node that is only down or cut off for now. */
        private Integer[] silent() {
            return cluster.nodes.stream()
                    .filter(node -> !node.isUp() || cluster.cuts.contains(List.of(node.id, node.id)))
                    .map(node -> node.id)
                    .toArray(Integer[]::new);
        }

        private void welcomeBack() {
            heal();
            gone.forEach(TestNode::crash);
            // Once a restart has made the five voters four, two are a majority of a configuration that may have
            // followed.
            if (gone.size() == 1 || cluster.goesOnWithout(silent()) || !cluster.mayHaveLostWrites()) {
                cluster.awaitLeaderWithout(silent());
                cluster.awaitWrite();
            }
            gone.clear();
            heal();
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
            cluster.place(new GroupPlacement(
                    nodes.subList(0, members), cluster.placement.epoch(), cluster.placement.heir(), List.of()));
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
