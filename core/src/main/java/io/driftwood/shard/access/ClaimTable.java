package io.driftwood.shard.access;

import static java.util.Objects.requireNonNull;

import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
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
    /** M4: how far {@link #front} looks into a queue. */
    private static final int MAX_FRONT = 8;

    /** M2: what a claim takes of the Java heap for each of its objects, if it has only one, and is alone in that queue. */
    private static final int ROW_BYTES = 1152;

    private final RequestFailure claimed = new RequestFailure(Outcome.CLAIMED);

    public record Claim(TransactionId id, long timestamp, long endMs, SortedMap<Long, ClaimedUse> objects) {
        /** It goes before all that are not firm, in the same order. Only its timestamp says so, by being negative. */
        public Claim firm() {
            return new Claim(id, Long.MIN_VALUE + timestamp, endMs, objects);
        }
    }

    private static final Comparator<Claim> BY_TURN =
            Comparator.comparingLong(Claim::timestamp).thenComparing(Claim::id);

    private final Map<TransactionId, Claim> byId = new HashMap<>();
    private final TreeSet<Claim> byEnd =
            new TreeSet<>(Comparator.comparingLong(Claim::endMs).thenComparing(Claim::id));
    private final Map<Long, Queue> queues = new HashMap<>();

    private int count;
    private long latestRefused;

    /** Whether the request that is running has given way for long enough, and now heeds only a firm claim. */
    public boolean heedsOnlyFirm;

    /** The claims on one object. It counts their uses, so that to check a request costs the same however many wait. */
    private static final class Queue {
        final TreeSet<Claim> claims = new TreeSet<>(BY_TURN);
        private final int[] readers = new int[ClaimedUse.BITS];
        private final int[] adders = new int[ClaimedUse.BITS];
        private int writers;

        /** All of their uses together. */
        ClaimedUse wanted = ClaimedUse.READ_NO_LONG;

        void account(ClaimedUse use, int sign) {
            if (use.writes()) writers += sign;
            wanted = new ClaimedUse(
                    writers > 0, count(readers, use.longsRead(), sign), count(adders, use.longsAdded(), sign));
        }

        /** Returns a bit for each count that is left above zero. */
        private static int count(int[] counts, int bits, int sign) {
            int left = 0;
            for (int bit = 0; bit < counts.length; bit++) {
                counts[bit] += sign * ((bits >> bit) & 1);
                if (counts[bit] > 0) left |= 1 << bit;
            }
            return left;
        }
    }

    /** Plain reads are never held up: only a write can make a claimant lose. */
    void checkUnclaimed(long object) {
        checkFreeFor(object, ClaimedUse.WRITE);
    }

    /** But a shared lock is. Readers whose locks overlapped would otherwise keep a writer out for ever. */
    public void checkNoWriterWaits(long object) {
        checkFreeFor(object, ClaimedUse.READ_NO_LONG);
    }

    /** X10: in the same way, adders would keep out a reader of their field, and its readers an adder. */
    public void checkFreeFor(long object, ClaimedUse use) {
        Queue queue = count == 0 ? null : queues.get(object);
        if (queue == null || !queue.wanted.clashesWith(use)) return;
        latestRefused = object;
        if (!heedsOnlyFirm || queue.claims.first().timestamp() < 0) throw claimed;
    }

    /** Just after a request has been refused as CLAIMED: the object that it wanted. */
    public long latestRefused() {
        return latestRefused;
    }

    public void checkFreeToWriteKey(long table, byte[] key, int at, int length) {
        if (count > 0) checkFreeFor(table, ClaimedUse.writeOfKey(TableLayout.hash(key, at, length)));
    }

    /** A timestamp that comes after every claim on these objects. */
    public long nextTimestamp(SortedMap<Long, ClaimedUse> objects) {
        long latest = 0;
        for (long object : objects.keySet()) {
            Queue queue = queues.get(object);
            if (queue != null) latest = Math.max(latest, queue.claims.last().timestamp());
        }
        return latest == Long.MAX_VALUE ? latest : latest + 1;
    }

    /** How many turns it has to wait at least. Neighbours whose uses don't clash share one. */
    public int turnsBefore(Claim claim) {
        int most = 0;
        for (Map.Entry<Long, ClaimedUse> own : claim.objects().entrySet()) {
            int turns = 0;
            ClaimedUse ofTurn = own.getValue();
            for (Claim earlier : claimsOn(own.getKey()).descendingSet().tailSet(claim, false)) {
                ClaimedUse use = requireNonNull(earlier.objects().get(own.getKey()));
                boolean clashes = use.clashesWith(ofTurn);
                if (clashes) turns++;
                ofTurn = clashes ? use : ofTurn.and(use);
            }
            most = Math.max(most, turns);
        }
        return most;
    }

    /** The first few of those who share the turn at an object, once some claims have gone. */
    public List<TransactionId> front(long object, Set<TransactionId> gone) {
        Queue queue = queues.get(object);
        if (queue == null) return List.of();
        List<TransactionId> front = new ArrayList<>();
        ClaimedUse ofTurn = null;
        int looks = 0;
        for (Claim claim : queue.claims) {
            if (++looks > MAX_FRONT) break;
            if (gone.contains(claim.id())) continue;
            ClaimedUse use = requireNonNull(claim.objects().get(object));
            if (ofTurn != null && use.clashesWith(ofTurn)) break;
            ofTurn = ofTurn == null ? use : ofTurn.and(use);
            front.add(claim.id());
        }
        return front;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public @Nullable Claim get(TransactionId id) {
        return byId.get(id);
    }

    private NavigableSet<Claim> claimsOn(long object) {
        return requireNonNull(queues.get(object)).claims;
    }

    /** How many claims share its objects, which is what {@link #turnsBefore} can cost. */
    public int rivals(Claim claim) {
        int rivals = 0;
        for (long object : claim.objects().keySet()) rivals += claimsOn(object).size();
        return rivals;
    }

    public void checkRoomFor(Claim claim, TableSpace space) {
        if (count + claim.objects().size() > Limit.CLAIMS.max()) throw RequestFailure.busy(Limit.CLAIMS);
        space.checkRoom(
                TableSpace.Table.CLAIMS, (long) ROW_BYTES * claim.objects().size());
    }

    /** What it counts for in the {@link TableSpace}. */
    public long tableBytes() {
        return (long) ROW_BYTES * count;
    }

    public void add(Claim claim) {
        if (claim.objects().isEmpty()) return;
        byId.put(claim.id(), claim);
        byEnd.add(claim);
        claim.objects().forEach((object, use) -> {
            Queue queue = queues.computeIfAbsent(object, _ -> new Queue());
            queue.claims.add(claim);
            queue.account(use, 1);
        });
        count += claim.objects().size();
    }

    public @Nullable Claim remove(TransactionId id) {
        Claim claim = byId.remove(id);
        if (claim == null) return null;
        byEnd.remove(claim);
        claim.objects().forEach((object, use) -> {
            Queue queue = requireNonNull(queues.get(object));
            queue.claims.remove(claim);
            queue.account(use, -1);
            if (queue.claims.isEmpty()) queues.remove(object);
        });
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
            claim.objects().forEach((object, use) -> use.encode(out.i64(object)));
        }
    }

    public void read(Reader in) {
        for (int left = in.count(TransactionId.BYTES); left > 0; left--)
            add(new Claim(TransactionId.read(in), in.i64(), in.i64(), readObjects(in)));
    }

    public static SortedMap<Long, ClaimedUse> readObjects(Reader in) {
        int count = in.count(Long.BYTES + 1);
        if (count > Limit.CLAIMED_OBJECTS.max()) throw new RequestFailure(Limit.CLAIMED_OBJECTS.exceededBy(count));
        SortedMap<Long, ClaimedUse> objects = new TreeMap<>();
        for (int i = 0; i < count; i++) objects.put(in.i64(), ClaimedUse.decode(in));
        return objects;
    }
}
