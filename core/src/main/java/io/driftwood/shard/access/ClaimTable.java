package io.driftwood.shard.access;

import static java.util.Objects.requireNonNull;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * X9: the queues of transactions that have lost conflicts, and are waiting for a turn at their objects. A claim only keeps
 * writers away for a while. No answer depends on it, so it may lapse, be ignored, or name an object that has gone. It is
 * replicated, and lapses by the shard's own clock.
 *
 * <p>Shards come to agree on the order as in Skeen's atomic multicast. Each proposes a timestamp that puts a new claim last
 * in its own queues, and the program repeats the claim with the highest of them.
 */
public final class ClaimTable {
    private final RequestFailure claimed = new RequestFailure(Outcome.CLAIMED);

    /** @param objects for each, whether it is to be written */
    public record Claim(TransactionId id, long timestamp, long endMs, SortedMap<Long, Boolean> objects) {
        public boolean writes(long object) {
            return requireNonNull(objects.get(object));
        }
    }

    private static final Comparator<Claim> BY_TURN =
            Comparator.comparingLong(Claim::timestamp).thenComparing(Claim::id);

    private final Map<TransactionId, Claim> byId = new HashMap<>();
    private final TreeSet<Claim> byEnd =
            new TreeSet<>(Comparator.comparingLong(Claim::endMs).thenComparing(Claim::id));
    private final Map<Long, TreeSet<Claim>> queues = new HashMap<>();
    /** How many of the claims on each object are for writing it. */
    private final Map<Long, Integer> writers = new HashMap<>();

    private int count;

    /** Reads are never held up: only a write can make a claimant lose. */
    void checkUnclaimed(long object) {
        if (count > 0 && queues.containsKey(object)) throw claimed;
    }

    /** But a shared lock is. Readers whose locks overlapped would otherwise keep a writer out for ever. */
    public void checkNoWriterWaits(long object) {
        if (count > 0 && writers.containsKey(object)) throw claimed;
    }

    /** A timestamp that comes after every claim on these objects. */
    public long nextTimestamp(SortedMap<Long, Boolean> objects) {
        long latest = 0;
        for (long object : objects.keySet()) {
            TreeSet<Claim> queue = queues.get(object);
            if (queue != null) latest = Math.max(latest, queue.last().timestamp());
        }
        return latest == Long.MAX_VALUE ? latest : latest + 1;
    }

    /** How many turns it has to wait at least. Readers that are next to each other share one. */
    public int turnsBefore(Claim claim) {
        int most = 0;
        for (long object : claim.objects().keySet()) {
            int turns = 0;
            boolean nextWrites = claim.writes(object);
            for (Claim earlier :
                    requireNonNull(queues.get(object)).descendingSet().tailSet(claim, false)) {
                if (nextWrites || earlier.writes(object)) turns++;
                nextWrites = earlier.writes(object);
            }
            most = Math.max(most, turns);
        }
        return most;
    }

    /** How many claims share its objects, which is what {@link #turnsBefore} can cost. */
    public int rivals(Claim claim) {
        int rivals = 0;
        for (long object : claim.objects().keySet())
            rivals += requireNonNull(queues.get(object)).size();
        return rivals;
    }

    public void checkRoomFor(Claim claim) {
        if (count + claim.objects().size() > Limit.CLAIMS.max()) throw RequestFailure.busy(Limit.CLAIMS);
    }

    public void add(Claim claim) {
        if (claim.objects().isEmpty()) return;
        byId.put(claim.id(), claim);
        byEnd.add(claim);
        for (long object : claim.objects().keySet()) {
            queues.computeIfAbsent(object, _ -> new TreeSet<>(BY_TURN)).add(claim);
            if (claim.writes(object)) writers.merge(object, 1, Integer::sum);
        }
        count += claim.objects().size();
    }

    public @Nullable Claim remove(TransactionId id) {
        Claim claim = byId.remove(id);
        if (claim == null) return null;
        byEnd.remove(claim);
        for (long object : claim.objects().keySet()) {
            TreeSet<Claim> queue = requireNonNull(queues.get(object));
            queue.remove(claim);
            if (queue.isEmpty()) queues.remove(object);
            if (claim.writes(object)) writers.computeIfPresent(object, (_, left) -> left == 1 ? null : left - 1);
        }
        count -= claim.objects().size();
        return claim;
    }

    /** So a program that has died or paused holds nobody up for long. */
    public void expire(long clockMs) {
        while (count > 0 && byEnd.first().endMs() < clockMs)
            remove(byEnd.first().id());
    }

    public void write(Writer out) {
        out.i32(byEnd.size());
        for (Claim claim : byEnd) {
            claim.id().write(out);
            out.i64(claim.timestamp()).i64(claim.endMs()).i32(claim.objects().size());
            claim.objects().forEach((object, writes) -> out.i64(object).bool(writes));
        }
    }

    public void read(Reader in) {
        for (int left = in.count(TransactionId.BYTES); left > 0; left--)
            add(new Claim(TransactionId.read(in), in.i64(), in.i64(), readObjects(in)));
    }

    public static SortedMap<Long, Boolean> readObjects(Reader in) {
        int count = in.count(Long.BYTES + 1);
        if (count > Limit.CLAIMED_OBJECTS.max()) throw new RequestFailure(Limit.CLAIMED_OBJECTS.exceededBy(count));
        SortedMap<Long, Boolean> objects = new TreeMap<>();
        for (int i = 0; i < count; i++) objects.put(in.i64(), in.bool());
        return objects;
    }
}
