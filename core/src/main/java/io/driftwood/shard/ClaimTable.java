package io.driftwood.shard;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * X9: objects that are kept for a transaction which has lost too often, so that its next attempt wins. This is the
 * reservation of Polaris (Ye and others, 2023), with age for priority. No answer depends on a claim, so it may lapse, be
 * taken over, or name an object that has gone. It is replicated, and lapses by the shard's own clock.
 */
final class ClaimTable {
    private static final RequestFailure CLAIMED = new RequestFailure(Outcome.CLAIMED);

    private record Claim(long rank, long endMs, boolean writes) {}

    /** The highest claim on each object, oldest first. */
    private final SequencedMap<Long, Claim> claims = new LinkedHashMap<>();

    private long clockMs;

    /** One that has lapsed can stay behind an older one, but not for longer than the longest life. */
    void expire(long nowMs) {
        clockMs = nowMs;
        while (!claims.isEmpty() && claims.firstEntry().getValue().endMs() < nowMs) claims.pollFirstEntry();
    }

    /** Reads are never held up: only a write can make a claimant lose. */
    void checkWritable(long object, long rank) {
        if (!claims.isEmpty() && higherThan(rank, object) != null) throw CLAIMED;
    }

    private @Nullable Claim higherThan(long rank, long object) {
        Claim claim = claims.get(object);
        return claim != null && claim.rank() > rank && claim.endMs() >= clockMs ? claim : null;
    }

    /**
     * Takes all the objects or none. Nobody waits here while holding some, or the objects would stand idle in convoys.
     *
     * @param objects for each, whether it is to be written
     */
    void claim(Map<Long, Boolean> objects, long rank, int lifeMs) {
        if (claims.size() + objects.size() > Limit.CLAIMS.max()) throw RequestFailure.busy(Limit.CLAIMS);
        objects.forEach((object, writes) -> {
            Claim higher = higherThan(rank, object);
            if (higher != null && (writes || higher.writes())) throw CLAIMED;
        });
        long endMs = clockMs + Math.min(lifeMs, Limit.CLAIM_MS.max());
        objects.forEach((object, writes) -> {
            if (higherThan(rank, object) == null) claims.putLast(object, new Claim(rank, endMs, writes));
        });
    }

    void withdraw(Iterable<Long> objects, long rank) {
        for (long object : objects) claims.computeIfPresent(object, (_, claim) -> claim.rank() == rank ? null : claim);
    }

    void write(Writer out) {
        out.i32(claims.size());
        claims.forEach((object, claim) ->
                out.i64(object).i64(claim.rank()).i64(claim.endMs()).bool(claim.writes()));
    }

    void read(Reader in) {
        for (int left = in.count(3 * Long.BYTES); left > 0; left--)
            claims.put(in.i64(), new Claim(in.i64(), in.i64(), in.bool()));
    }
}
