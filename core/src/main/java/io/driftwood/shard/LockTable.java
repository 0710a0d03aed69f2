package io.driftwood.shard;

import static java.util.Objects.requireNonNull;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * X5: the transactions that are prepared here and await their decisions, with their shared and exclusive locks. Nobody
 * queues here: a request that meets a lock is refused, and told whose it is. It is replicated.
 */
final class LockTable {
    /** Smaller before-images are bounded by their number, and so a few large ones can't keep them out. */
    private static final int LARGE_BYTES = 512;

    private final TreeMap<TransactionId, Prepared> prepared = new TreeMap<>();
    private final Map<Long, Prepared> writers = new HashMap<>();
    /** The ranks of each object's readers, in order. M4: one frame can meet thousands of readers, thousands of times. */
    private final Map<Long, List<Long>> readers = new HashMap<>();

    /** For each channel whose tail is locked, how many messages its transaction is sending. */
    private final Map<Long, Integer> sends = new HashMap<>();

    private int count;
    private int largeBytes;
    /** The transaction whose prepare is running, and which its own locks do not stop. */
    private @Nullable Prepared running;

    /** @param beforeImage for an exclusive lock, a copy of the object as it was. Null for a shared one */
    record Lock(long object, long beforeImage) {
        boolean isExclusive() {
            return beforeImage != Refs.NULL;
        }
    }

    /** T2: a send or an acknowledgement that takes effect at the decision. It pins its channel and its cell. */
    record ChannelLock(Kind kind, long channel, long cell) {
        enum Kind implements Coded {
            SEND(0),
            ACKNOWLEDGE(1);

            private static final Codes<Kind> CODES = Codes.of(Kind.class);

            private final int code;

            Kind(int code) {
                this.code = code;
            }

            @Override
            public int code() {
                return code;
            }
        }

        /** A send locks the channel's tail. An acknowledgement locks only its own cell, so consumers don't wait for each other. */
        long locked() {
            return kind == Kind.SEND ? channel : cell;
        }
    }

    static final class Prepared {
        final TransactionId id;
        final int home;
        final int patienceMs;
        final List<Lock> locks = new ArrayList<>(2);
        final List<ChannelLock> channelLocks = new ArrayList<>(0);
        private int largeBytes;

        /** Not replicated: the term whose leader has seen it, and when that leader is to ask for its decision. */
        long seenInTerm = -1;

        long inquireAtNs;

        private Prepared(TransactionId id, int home, int patienceMs) {
            this.id = id;
            this.home = home;
            this.patienceMs = patienceMs;
        }
    }

    Collection<Prepared> prepared() {
        return prepared.values();
    }

    /** X7. What the object holds is not decided yet. The transaction may be committed, and its program told so. */
    void checkReadable(long ref) {
        if (count == 0) return;
        Prepared writer = writers.get(ref);
        if (writer != null && writer != running) throw locked(ref);
    }

    /** X8. The reader's values must stand until its home has validated its own. Call {@link #checkReadable} too. */
    void checkUnread(long ref) {
        if (count > 0 && readers.containsKey(ref)) throw locked(ref);
    }

    /** The transaction whose undecided writes the object holds, or null. */
    @Nullable
    Prepared writerOf(long ref) {
        return writers.get(ref);
    }

    boolean isLocked(long ref) {
        return writers.containsKey(ref) || readers.containsKey(ref);
    }

    /** The refusal for an object that is locked. */
    RequestFailure locked(long ref) {
        Prepared writer = writers.get(ref);
        long rank = writer == null ? Long.MIN_VALUE : writer.id.rank();
        List<Long> ranks = readers.get(ref);
        if (ranks != null) rank = Math.max(rank, ranks.getLast());
        return new RequestFailure(Outcome.LOCKED, rank, ref);
    }

    /** Until {@link #endRequest}, locks are taken for this transaction. */
    void begin(TransactionId id, int home, int patienceMs) {
        if (prepared.containsKey(id)) throw new RequestFailure("that transaction is prepared already");
        if (prepared.size() == Limit.PREPARED_TRANSACTIONS.max())
            throw RequestFailure.busy(Limit.PREPARED_TRANSACTIONS);
        running = new Prepared(id, home, Math.min(patienceMs, Limit.PATIENCE_MS.max()));
        prepared.put(id, running);
    }

    /** Whether the request that is running is a prepare. */
    boolean isPreparing() {
        return running != null;
    }

    int preparedSends(long channel) {
        return count == 0 ? 0 : sends.getOrDefault(channel, 0);
    }

    void add(ChannelLock lock) {
        add(ownerOfOneMore(), lock);
    }

    private Prepared ownerOfOneMore() {
        if (count == Limit.LOCKS.max()) throw RequestFailure.busy(Limit.LOCKS);
        return requireNonNull(running, "no prepare is running");
    }

    private void add(Prepared owner, ChannelLock lock) {
        owner.channelLocks.add(lock);
        writers.put(lock.locked(), owner);
        if (lock.kind() == ChannelLock.Kind.SEND) sends.merge(lock.channel(), 1, Integer::sum);
        count++;
    }

    /** @param bytes the size of its before-image */
    void add(Lock lock, int bytes) {
        Prepared owner = ownerOfOneMore();
        if (bytes > LARGE_BYTES) {
            // M4: one frame can decide all that is prepared, and is applied in one turn.
            if (largeBytes + bytes > Limit.LOCKED_BYTES.max()) throw RequestFailure.busy(Limit.LOCKED_BYTES);
            addLargeBytes(owner, bytes);
        }
        add(owner, lock);
    }

    private void addLargeBytes(Prepared owner, int bytes) {
        owner.largeBytes += bytes;
        largeBytes += bytes;
    }

    private void add(Prepared owner, Lock lock) {
        owner.locks.add(lock);
        if (lock.isExclusive()) writers.put(lock.object(), owner);
        else addShared(lock.object(), owner.id.rank());
        count++;
    }

    private void addShared(long ref, long rank) {
        List<Long> ranks = readers.computeIfAbsent(ref, _ -> new ArrayList<>(2));
        int at = Collections.binarySearch(ranks, rank);
        ranks.add(at < 0 ? ~at : at, rank);
    }

    /** Those that the request which is running has taken. */
    List<Lock> taken() {
        return running == null ? List.of() : running.locks;
    }

    void endRequest() {
        running = null;
    }

    /** Lets go of a transaction's locks, and returns it with them. Null if it has been decided already. */
    @Nullable
    Prepared release(TransactionId id) {
        Prepared owner = prepared.remove(id);
        if (owner == null) return null;
        for (Lock lock : owner.locks) {
            if (lock.isExclusive()) writers.remove(lock.object());
            else releaseShared(lock.object(), id.rank());
        }
        for (ChannelLock lock : owner.channelLocks) {
            writers.remove(lock.locked());
            sends.remove(lock.locked());
        }
        count -= owner.locks.size() + owner.channelLocks.size();
        largeBytes -= owner.largeBytes;
        return owner;
    }

    private void releaseShared(long ref, long rank) {
        List<Long> ranks = requireNonNull(readers.get(ref));
        ranks.remove(Collections.binarySearch(ranks, rank));
        if (ranks.isEmpty()) readers.remove(ref);
    }

    /** An abort will put the old references back, and the program that knew of them may be gone. */
    void forEachPin(LongConsumer pin) {
        for (Prepared owner : prepared.values()) {
            for (Lock lock : owner.locks) if (lock.isExclusive()) pin.accept(lock.beforeImage());
            for (ChannelLock lock : owner.channelLocks) {
                pin.accept(lock.channel());
                pin.accept(lock.cell());
            }
        }
    }

    void write(Writer out) {
        out.i32(prepared.size());
        for (Prepared owner : prepared.values()) {
            owner.id.write(out);
            out.u16(owner.home).u16(owner.patienceMs).i32(owner.largeBytes);
            out.list(owner.locks, (lock, to) -> to.i64(lock.object()).i64(lock.beforeImage()));
            out.list(
                    owner.channelLocks,
                    (lock, to) -> to.code(lock.kind()).i64(lock.channel()).i64(lock.cell()));
        }
    }

    void read(Reader in) {
        for (int left = in.count(TransactionId.BYTES); left > 0; left--) {
            Prepared owner = new Prepared(TransactionId.read(in), in.u16(), in.u16());
            prepared.put(owner.id, owner);
            addLargeBytes(owner, in.i32());
            for (int more = in.count(16); more > 0; more--) add(owner, new Lock(in.i64(), in.i64()));
            for (int more = in.count(17); more > 0; more--)
                add(owner, new ChannelLock(ChannelLock.Kind.CODES.read(in), in.i64(), in.i64()));
        }
    }
}
