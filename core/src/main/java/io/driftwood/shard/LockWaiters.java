package io.driftwood.shard;

import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * X16: the sessions that a leader has turned down for a lock, by the rank of its holder. Each is woken when that transaction is decided.
 * The request itself does not wait here, which would stall its session (R5) and its program's report (G2).
 *
 * <p>It is not replicated, and may forget anybody: a program that is not woken asks again after a while.
 */
final class LockWaiters implements LongConsumer {
    /** What a waiter takes, if it is its holder's only one. */
    private static final int WAITER_BYTES = 160;

    /** M4: a decision wakes no more. */
    private static final int MAX_FOR_ONE_HOLDER = 256;

    private final Account account;
    private final Waker waker;

    /** M4: a program chooses its ranks, and this kind of map stays quick whatever they are. */
    private final Map<Long, LongArrayList> byHolder = new HashMap<>();

    interface Waker {
        void wake(long session, long rank);
    }

    LockWaiters(Account account, Waker waker) {
        this.account = account;
        this.waker = waker;
    }

    /** The holder is prepared here, so it will be decided here, unless the term ends first. */
    void add(long session, long rank) {
        LongArrayList sessions = byHolder.get(rank);
        if (sessions != null && (sessions.size() == MAX_FOR_ONE_HOLDER || sessions.containsLong(session))) return;
        if (!account.tryTake(WAITER_BYTES, Priority.BULK)) return;
        byHolder.computeIfAbsent(rank, _ -> new LongArrayList()).addLong(session);
    }

    /** The transaction of this rank is letting go of its locks. */
    @Override
    public void accept(long rank) {
        LongArrayList sessions = byHolder.isEmpty() ? null : byHolder.remove(rank);
        if (sessions == null) return;
        account.giveBack((long) WAITER_BYTES * sessions.size());
        for (int i = 0; i < sessions.size(); i++) waker.wake(sessions.getLong(i), rank);
    }

    void close() {
        account.giveBackAll();
    }
}
