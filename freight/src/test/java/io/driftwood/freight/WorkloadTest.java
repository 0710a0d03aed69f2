package io.driftwood.freight;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private static final int DRAWS = 200_000;
    private static final List<Node> NODES = IntStream.rangeClosed(1, 20)
            .mapToObj(id -> new Node(id, "", "", List.of(2 * id, 2 * id + 1)))
            .toList();

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void threeLinksInTenCrossNodesOfWhichAPlannerUsesFewUnlessItScatters() {
        for (boolean scatter : new boolean[] {false, true}) {
            ShardPicker picker = new ShardPicker(NODES, 7, scatter);
            Set<Integer> used = new HashSet<>();
            double remote = 0;
            for (int i = 0; i < DRAWS; i++) {
                ShardPicker.Layout layout = picker.choose(2, random);
                for (PlanPart part : PlanPart.ALL.subList(1, PlanPart.ALL.size())) {
                    used.add(layout.shard(part) / 2);
                    if (layout.shard(part) / 2 != layout.shard(part.parent()) / 2) remote++;
                }
            }
            assertEquals(0.3, remote / 6 / DRAWS, 0.002);
            assertEquals(scatter ? 20 : 5, used.size());
        }
    }

    @Test
    void zipfReachesEveryNumberAndFavoursTheFirstRankAsItShould() {
        Zipf zipf = new Zipf(1000, 0.99);
        int[] picks = new int[1000];
        for (int i = 0; i < DRAWS; i++) picks[(int) zipf.next(random)]++;
        double weights = IntStream.rangeClosed(1, 1000)
                .mapToDouble(rank -> Math.pow(rank, -0.99))
                .sum();
        assertEquals(1 / weights, (double) IntStream.of(picks).max().orElseThrow() / DRAWS, 0.003);
        assertTrue(IntStream.of(picks).min().orElseThrow() > 0);
    }

    @Test
    void aDoubtMayHaveGoneEitherWayUntilItIsResolved() {
        AckedWrites told = new AckedWrites();
        told.add(5, 1, 100);
        told.doubt(5, 20);
        told.doubt(5, 3);
        AckedWrites copy = AckedWrites.fromBytes(told.toBytes());
        assertTrue(allows(copy, 1, 100) && allows(copy, 2, 120) && allows(copy, 2, 103) && allows(copy, 3, 123));
        assertTrue(!allows(copy, 1, 20) && !allows(copy, 2, 123) && !allows(copy, 0, 0));
        told.resolve(5, 20, false);
        told.resolve(5, 3, true);
        assertTrue(allows(told, 2, 103) && !allows(told, 3, 123) && !allows(told, 1, 100));
    }

    private static boolean allows(AckedWrites told, long plans, long fingerprints) {
        AckedWrites heap = new AckedWrites();
        heap.add(5, plans, fingerprints);
        return told.differences(heap).isEmpty();
    }
}
