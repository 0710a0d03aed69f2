package io.driftwood.simulator.collections;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.simulator.world.SeededRandom;
import java.util.List;

/**
 * How the programs of one run behave.
 *
 * @param threads in each program
 * @param thinkNs the longest rest between a thread's turns
 * @param stutterPercent how many of the programs stand still for a moment, again and again
 * @param games the weights of each map, the list and the vessel
 * @param plays the weights of the calls on a map
 * @param bookingPercent how many of the turns go to the {@link BookingGame} instead
 */
record CollectionsPlan(
        int programs,
        int threads,
        long thinkNs,
        long deadlineMs,
        int transactionPercent,
        int olderPercent,
        int stutterPercent,
        List<MapPlan> maps,
        int pageSize,
        List<Integer> games,
        List<Integer> plays,
        int bookingPercent) {

    static CollectionsPlan draw(SeededRandom random) {
        if (random.chance(5)) return chase(random);
        if (random.chance(8)) return rebuild(random);
        if (random.chance(10)) return guess(random);
        if (random.chance(4)) return expect(random);
        int programs = random.oneOf(1, 2, 2, 3);
        int threads = random.oneOf(1, 2, 2, 3);
        if (programs == 1 && threads == 3) return crowd(random);
        return new CollectionsPlan(
                programs,
                threads,
                random.oneOf(10, 40, 120) * MS,
                random.oneOf(300, 1000, 3000),
                random.oneOf(0, 15, 15, 50),
                random.oneOf(0, 40, 40),
                random.oneOf(0, 0, 50),
                List.of(MapPlan.draw("first", random), MapPlan.draw("second", random)),
                random.oneOf(1, 2, 8),
                List.of(10, random.oneOf(0, 0, 3, 10), random.oneOf(0, 1, 6), random.oneOf(0, 1, 4)),
                MapGame.Play.drawWeights(random),
                random.oneOf(0, 0, 0, 0, 40, 100));
    }

    private static CollectionsPlan crowd(SeededRandom random) {
        int days = random.oneOf(0, 1);
        MapPlan tiny = new MapPlan("tiny", random.chance(50), days > 0, 2, days, false, false, false, false);
        int programs = random.oneOf(1, 2);
        List<Integer> games = List.of(3, 1, 0);
        return new CollectionsPlan(
                programs,
                8 / programs,
                40 * MS,
                1000,
                15,
                0,
                0,
                List.of(tiny),
                8,
                games,
                MapGame.Play.crowdWeights(),
                0);
    }

    private static CollectionsPlan rebuild(SeededRandom random) {
        MapPlan small =
                new MapPlan("small", random.chance(50), true, 8, 8, random.chance(70), false, random.chance(40), false);
        return new CollectionsPlan(
                3, 1, 20 * MS, 1000, 0, 0, 50, List.of(small), 1, List.of(1, 0, 0), MapGame.Play.rebuildWeights(), 0);
    }

    private static CollectionsPlan guess(SeededRandom random) {
        MapPlan busy = new MapPlan(
                "busy", random.chance(50), true, 140, 2, false, false, random.chance(30), random.chance(60));
        return new CollectionsPlan(
                3, 2, 20 * MS, 3000, 15, 0, 30, List.of(busy), 1, List.of(1, 0, 0), MapGame.Play.guessWeights(), 0);
    }

    private static CollectionsPlan expect(SeededRandom random) {
        MapPlan tiny = new MapPlan("tiny", random.chance(50), true, 4, 0, false, false, false, false);
        return new CollectionsPlan(
                3, 1, 4 * MS, 1000, 0, 0, 50, List.of(tiny), 1, List.of(1, 0, 0), MapGame.Play.expectWeights(), 0);
    }

    private static CollectionsPlan chase(SeededRandom random) {
        MapPlan tiny = new MapPlan("tiny", random.chance(50), false, 4, 0, false, false, false, false);
        return new CollectionsPlan(
                3, 1, 4 * MS, 1000, 0, 0, 50, List.of(tiny), 1, List.of(1, 0, 0), MapGame.Play.chaseWeights(), 0);
    }
}
