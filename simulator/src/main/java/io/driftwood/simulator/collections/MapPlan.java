package io.driftwood.simulator.collections;

import io.driftwood.simulator.world.SeededRandom;
import java.util.List;
import java.util.stream.LongStream;

/**
 * One of a run's maps.
 *
 * @param keys its keys are the numbers below this
 * @param days how many keys each value has in the second index. Some have enough to give that three levels. With 0 the map has no index
 * @param startsBare whether the first index too is built late, and dropped, as the second is
 * @param isByName whether programs go on using its name, and now and then delete it. If not, they open it again by its reference
 * @param isCovering whether the indexes' entries point to the values
 * @param portsRise whether each value's key in the first index is above all earlier ones, so that its leaves keep splitting and emptying
 */
record MapPlan(
        String name,
        boolean isSorted,
        boolean isImmutable,
        int keys,
        int days,
        boolean startsBare,
        boolean isByName,
        boolean isCovering,
        boolean portsRise) {
    static final int PORTS = 3;
    static final int DAYS = 40;

    static MapPlan draw(String name, SeededRandom random) {
        boolean isImmutable = random.chance(55);
        return new MapPlan(
                name,
                random.chance(60),
                isImmutable,
                random.oneOf(8, 90, 140, 140, 260),
                isImmutable ? random.oneOf(0, 1, 2, 2, 4, 20) : 0,
                random.chance(50),
                random.chance(40),
                random.chance(30),
                random.chance(25));
    }

    /** Whether every program declares both indexes, and the second is never dropped, but made a legacy index and so replaced. */
    boolean replacesIndex() {
        return days > 2 && !startsBare && !isByName;
    }

    long portOf(long stamp) {
        return portsRise ? stamp : stamp % PORTS;
    }

    List<Long> daysOf(long stamp) {
        return LongStream.range(stamp, stamp + days)
                .map(day -> day % DAYS)
                .boxed()
                .toList();
    }
}
