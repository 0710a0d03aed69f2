package io.driftwood.client.internal.transactions;

import static java.util.Objects.requireNonNull;

import io.driftwood.wire.Invariants;
import io.driftwood.wire.TableLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * X9: the queues in which one loop's transactions take turns at the objects that they have lost at. To wait here costs the cluster nothing,
 * and a turn is handed on with no round trip, so an object's rate does not fall however many wait.
 *
 * <p>A transaction waits only for those with lower tickets, so nothing deadlocks, and only if one of the two writes a field that the other
 * reads. No answer depends on any of this.
 */
final class OwnQueues {
    /** By object, and then by ticket. */
    private final Map<Long, NavigableMap<Long, Waiter>> queues = new HashMap<>();

    private long lastTicket;

    /**
     * The {@link Access#fields} of one object that a transaction reads, and those that it changes.
     *
     * @param keys their hashes, if it uses only keys of a table, and otherwise null. Two transactions of a hundred keys each would nearly
     *     always share a bit somewhere
     */
    private record Fields(long read, long changed, int @Nullable [] keys) {
        private static final int MAX_KEYS = 16;

        static Fields of(Access access) {
            byte[] key = access.key();
            int[] keys = key == null ? null : new int[] {TableLayout.hash(key, 0, key.length)};
            return access.writes() ? new Fields(0, access.fields(), keys) : new Fields(access.fields(), 0, keys);
        }

        Fields and(Fields other) {
            int[] both = keys == null || other.keys == null || keys.length >= MAX_KEYS
                    ? null
                    : Arrays.equals(keys, other.keys)
                            ? keys
                            : IntStream.concat(IntStream.of(keys), IntStream.of(other.keys))
                                    .distinct()
                                    .toArray();
            return new Fields(read | other.read, changed | other.changed, both);
        }

        boolean clashWith(Fields other) {
            if (((read & other.changed) | (changed & other.read)) == 0) return false;
            if (keys == null || other.keys == null) return true;
            for (int key : keys) for (int its : other.keys) if (key == its) return true;
            return false;
        }
    }

    /** One transaction. It keeps its ticket if it leaves and joins again. */
    static final class Waiter {
        private final Map<Long, Fields> wanted = new LinkedHashMap<>();
        private long ticket = Long.MAX_VALUE;

        /** What those who wait for this one do when it has left. Each waits for just one, so a turn wakes only the next. */
        private List<Runnable> behind = new ArrayList<>();

        /** X17: its commit, while that is on its way, if another may follow it. */
        @Nullable
        SentCommit sent;

        /** It also runs when that commit leaves. */
        void whenGone(Runnable next) {
            behind.add(next);
        }

        List<Runnable> takeThoseBehind() {
            List<Runnable> next = behind;
            behind = new ArrayList<>();
            return next;
        }
    }

    /** It takes effect when the waiter next joins. */
    void want(Waiter waiter, Access access) {
        waiter.wanted.merge(access.claimed(), Fields.of(access), Fields::and);
    }

    void join(Waiter waiter) {
        if (waiter.ticket == Long.MAX_VALUE) waiter.ticket = ++lastTicket;
        for (long object : waiter.wanted.keySet())
            queues.computeIfAbsent(object, none -> new TreeMap<>()).put(waiter.ticket, waiter);
    }

    /** Returns what those behind it are to do. */
    List<Runnable> leave(Waiter waiter) {
        for (long object : waiter.wanted.keySet()) {
            Map<Long, Waiter> queue = queues.get(object);
            if (queue != null && queue.remove(waiter.ticket) != null && queue.isEmpty()) queues.remove(object);
        }
        waiter.sent = null;
        return waiter.takeThoseBehind();
    }

    /** The nearest of those that it must wait for, or null if it has its turn. */
    @Nullable
    Waiter ahead(Waiter waiter) {
        Invariants.check(waiter.ticket <= lastTicket, "X9: a waiter has a ticket");
        for (Map.Entry<Long, Fields> wanted : waiter.wanted.entrySet()) {
            Waiter rival = rival(wanted.getKey(), wanted.getValue(), waiter.ticket);
            if (rival != null) return rival;
        }
        return null;
    }

    /** X17: whether that is the nearest of those that it must wait for, in each queue where there is one. */
    boolean waitsOnlyFor(Waiter waiter, Waiter ahead) {
        for (Map.Entry<Long, Fields> wanted : waiter.wanted.entrySet()) {
            Waiter rival = rival(wanted.getKey(), wanted.getValue(), waiter.ticket);
            if (rival != null && rival != ahead) return false;
        }
        return true;
    }

    /**
     * One of these writes that would make a transaction with an earlier turn lose, or null.
     *
     * @param follows X17: whether the writer has allowed for commits that have left
     */
    @Nullable
    Access outOfTurn(List<Access> writes, @Nullable Waiter writer, boolean follows) {
        if (queues.isEmpty()) return null;
        long ticket = writer == null ? Long.MAX_VALUE : writer.ticket;
        for (Access write : writes) {
            Waiter rival = rival(write.claimed(), Fields.of(write), ticket);
            if (rival != null && !(follows && rival.sent != null)) return write;
        }
        return null;
    }

    private @Nullable Waiter rival(long object, Fields fields, long ticket) {
        NavigableMap<Long, Waiter> queue = queues.get(object);
        if (queue == null) return null;
        for (Waiter earlier : queue.headMap(ticket, false).descendingMap().values())
            if (requireNonNull(earlier.wanted.get(object)).clashWith(fields)) return earlier;
        return null;
    }
}
