package io.driftwood.shard;

import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.ClaimTable.Claim;
import io.driftwood.shard.access.LockTable;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.TransactionId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * X9: a leader hands claimed objects from one transaction to the next, so that they don't stand idle between two turns.
 *
 * <ol>
 *   <li>It looks at claims on their way into the log. A withdrawal comes just behind its transaction's commit or prepare.
 *   <li>It wakes whoever will be first once that withdrawal is applied. So the wake and the next read travel while the log is working.
 *   <li>If that read comes too soon, it waits for the log. Otherwise it would see a value that is about to change, or a lock that is about
 *       to go.
 * </ol>
 *
 * None of this is replicated, and no answer depends on it. A claimant that isn't woken learns of its turn when it renews its claim.
 */
final class TurnCaller {
    /** {@code CLAIM claim:i64 timestamp:i64 lifeMs:u16 count:i32}, with no objects. */
    private static final int WITHDRAWAL_BYTES = 23;

    /** M4: of one frame's requests, and of one claim's objects, only so many are followed up. */
    private static final int MAX_LOOKS = 8;

    /** M2. */
    private static final int MAX_CLAIMANTS = 256;

    private final ClaimTable claims;
    private final LockTable locks;
    private final ProposalBatcher log;
    private final Waker waker;

    /** The session that each claim came by. */
    private final Map<TransactionId, Long> sessions = new HashMap<>();

    /** The claims whose withdrawals are in the log, and not yet applied. */
    private final Set<TransactionId> leaving = new HashSet<>();

    interface Waker {
        void wake(long session, long claim);
    }

    TurnCaller(ShardState state, ProposalBatcher log, Waker waker) {
        this.claims = state.claims;
        this.locks = state.locks;
        this.log = log;
        this.waker = waker;
    }

    /** Step 1. Takes the requests of a WRITE frame that has just been added to the log. */
    void proposed(long session, Reader requests) {
        if (claims.isEmpty()) return;
        for (int looks = 0; looks < MAX_LOOKS && requests.hasMore(); ) {
            int length = requests.i32();
            int at = requests.skip(length);
            if (length < WITHDRAWAL_BYTES || requests.array()[at] != Op.CLAIM.code()) continue;
            looks++;
            var id = new TransactionId(SessionId.program(session), Bytes.i64(requests.array(), at + 1));
            if (length == WITHDRAWAL_BYTES) {
                withdrawing(id);
            } else if (id.number() > 0) {
                // Those that have lapsed go too, and the others come back with their next renewals.
                if (sessions.size() == MAX_CLAIMANTS) sessions.clear();
                sessions.put(id, session);
            }
        }
    }

    /** Step 2. */
    private void withdrawing(TransactionId id) {
        sessions.remove(id);
        Claim claim = claims.get(id);
        if (claim == null || !log.admitsWaiter(Priority.BULK) || !leaving.add(id)) return;
        claim.objects().keySet().stream()
                .limit(MAX_LOOKS)
                .flatMap(object -> claims.front(object, leaving).stream())
                .distinct()
                .limit(MAX_LOOKS)
                .forEach(this::wakeIfFirst);
        log.afterApply(() -> leaving.remove(id));
    }

    private void wakeIfFirst(TransactionId id) {
        Long session = sessions.get(id);
        Claim claim = claims.get(id);
        if (session == null || claim == null || claim.objects().size() > MAX_LOOKS) return;
        for (long object : claim.objects().keySet())
            if (!claims.front(object, leaving).contains(id)) return;
        waker.wake(session, id.number());
    }

    /** Step 3. Whether any of these reads begins at an object that is being handed to their session. */
    boolean isTooSoon(long session, Reader requests) {
        if (claims.isEmpty() || sessions.isEmpty() || (log.isAllApplied() && log.isEmpty())) return false;
        while (requests.hasMore()) {
            int length = requests.i32();
            int at = requests.skip(length);
            if (length <= Long.BYTES) continue;
            long object = Bytes.i64(requests.array(), at + 1);
            for (TransactionId next : claims.front(object, leaving)) {
                if (!Long.valueOf(session).equals(sessions.get(next))) continue;
                if (locks.hasWriter(object) || !claims.front(object, Set.of()).contains(next))
                    return log.admitsWaiter(Priority.BULK);
            }
        }
        return false;
    }
}
