package io.driftwood.freight;

import java.math.BigInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Picks numbers below a bound by Zipf's law. The popular ones are spread evenly over the range. */
public final class Zipf {
    /** Up to here a table is quicker than logarithms. A larger one would not stay in the cache. */
    private static final int LARGEST_TABLE = 4096;

    private final long count;
    private final long stride;
    private final SharedStateDiscreteSampler ranks;
    private final boolean uniform;

    public Zipf(long count, double exponent) {
        this.count = count;
        uniform = exponent == 0;
        ranks = count <= LARGEST_TABLE
                ? AliasMethodDiscreteSampler.of(
                        () -> 0,
                        LongStream.rangeClosed(1, count)
                                .mapToDouble(rank -> Math.pow((double) rank, -exponent))
                                .toArray())
                : RejectionInversionZipfSampler.of(() -> 0, Math.toIntExact(count), uniform ? 1 : exponent);
        // Steps of the golden ratio leave no two early ranks close together, and a coprime step visits every number.
        long step = Math.max(1, (long) (count * 0.6180339887));
        while (!BigInteger.valueOf(step).gcd(BigInteger.valueOf(count)).equals(BigInteger.ONE)) step++;
        stride = step;
    }

    public long next(RandomGenerator random) {
        if (uniform) return random.nextLong(count);
        return ranks.withUniformRandomProvider(random::nextLong).sample() * stride % count;
    }
}
