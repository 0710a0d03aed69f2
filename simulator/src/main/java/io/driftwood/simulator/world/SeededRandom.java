package io.driftwood.simulator.world;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Random numbers from a seed. Each part of a run has its own, so that a change in one disturbs the others little. */
public final class SeededRandom implements RandomGenerator {
    private final SplittableRandom random;

    public SeededRandom(long seed) {
        random = new SplittableRandom(seed);
    }

    public SeededRandom split() {
        return new SeededRandom(random.nextLong());
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    public boolean chance(int percent) {
        return percent > 0 && random.nextInt(100) < percent;
    }

    /** From 0 up to but not including the bound, or 0 if that is 0. */
    public long below(long bound) {
        return bound <= 0 ? 0 : random.nextLong(bound);
    }

    /** Between the two, with every order of magnitude equally likely. */
    public long spread(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    public int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** An index into the weights, which must not all be 0. */
    public int weighted(List<Integer> weights) {
        int total = 0;
        for (int weight : weights) total += weight;
        int index = 0;
        for (int left = random.nextInt(total); left >= weights.get(index); index++) left -= weights.get(index);
        return index;
    }
}
