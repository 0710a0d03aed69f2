package io.driftwood.freight;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What was acknowledged, in a fixed amount of memory however many replans there were.
 *
 * <p>Each published plan has a 64-bit fingerprint, and each shipment carries the sum of the fingerprints of all the
 * plans that its order has had. A planner adds the fingerprint of each race that it is told it won to one of a few
 * thousand accounts. The audit adds the orders' sums to another set of accounts. One lost write, one write that took effect
 * unacknowledged, or two winners of one race, and the two differ.
 */
public final class AckedWrites {
    private static final int ACCOUNTS = 4096;

    /** Every combination of an account's doubts is tried, so there can't be many. */
    private static final int MAX_DOUBTS_IN_ACCOUNT = 16;

    /** For each account, its count of wins and then its sum, which so share a line of the cache. */
    private final AtomicLongArray accounts = new AtomicLongArray(2 * ACCOUNTS);

    private final Set<Doubt> doubts = ConcurrentHashMap.newKeySet();

    /** A compare-and-set whose outcome the planner never learned. */
    private record Doubt(int account, long fingerprint) {}

    public void add(long order, long plans, long fingerprints) {
        accounts.addAndGet(2 * account(order), plans);
        accounts.addAndGet(2 * account(order) + 1, fingerprints);
    }

    void doubt(long order, long fingerprint) {
        doubts.add(new Doubt(account(order), fingerprint));
    }

    /** Synchronized, since a copy must find the plan either among the doubts or among the wins. */
    synchronized void resolve(long order, long fingerprint, boolean won) {
        if (won) add(order, 1, fingerprint);
        doubts.remove(new Doubt(account(order), fingerprint));
    }

    private long wins(int account) {
        return accounts.get(2 * account);
    }

    private long sum(int account) {
        return accounts.get(2 * account + 1);
    }

    private static int account(long order) {
        return (int) (order % ACCOUNTS);
    }

    /** How many races were won. */
    public long wins() {
        long total = 0;
        for (int account = 0; account < ACCOUNTS; account++) total += wins(account);
        return total;
    }

    /** Adds another planner's accounts to these. */
    public void merge(AckedWrites other) {
        synchronized (other) {
            for (int account = 0; account < ACCOUNTS; account++) {
                add(account, other.wins(account), other.sum(account));
            }
            doubts.addAll(other.doubts);
        }
    }

    /** Describes each account in which the heap's history is not one that these writes allow. */
    public synchronized List<String> differences(AckedWrites heap) {
        List<String> differences = new ArrayList<>();
        for (int account = 0; account < ACCOUNTS; account++) {
            long extraWins = heap.wins(account) - wins(account);
            if (!doubtsExplain(account, extraWins, heap.sum(account) - sum(account))) {
                differences.add("orders %d modulo %d: the %d plans published are not the %d acknowledged"
                        .formatted(account, ACCOUNTS, heap.wins(account), wins(account)));
            }
        }
        return differences;
    }

    private boolean doubtsExplain(int account, long extraWins, long extraSum) {
        if (extraWins == 0) return extraSum == 0;
        long[] open = doubts.stream()
                .filter(doubt -> doubt.account == account)
                .limit(MAX_DOUBTS_IN_ACCOUNT)
                .mapToLong(Doubt::fingerprint)
                .toArray();
        for (int chosen = 1; chosen < 1 << open.length; chosen++) {
            long sum = 0;
            for (int i = 0; i < open.length; i++) sum += (chosen >> i & 1) * open[i];
            if (sum == extraSum && Integer.bitCount(chosen) == extraWins) return true;
        }
        return false;
    }

    public synchronized byte[] toBytes() {
        List<Doubt> open = List.copyOf(doubts);
        ByteBuffer out = ByteBuffer.allocate(16 * ACCOUNTS + 12 * open.size());
        for (int account = 0; account < ACCOUNTS; account++) {
            out.putLong(wins(account)).putLong(sum(account));
        }
        for (Doubt doubt : open) out.putInt(doubt.account).putLong(doubt.fingerprint);
        return out.array();
    }

    public static AckedWrites fromBytes(byte[] bytes) {
        AckedWrites acked = new AckedWrites();
        ByteBuffer in = ByteBuffer.wrap(bytes);
        for (int account = 0; account < ACCOUNTS; account++) acked.add(account, in.getLong(), in.getLong());
        while (in.hasRemaining()) acked.doubts.add(new Doubt(in.getInt(), in.getLong()));
        return acked;
    }
}
