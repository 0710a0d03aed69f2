package io.driftwood.shard;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.LockMode;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;

/**
 * This shard's side of transactions whose home is elsewhere: it takes in their new objects (X2), and is a participant in
 * their two-phase commits (X5).
 *
 * <p>A prepare writes in place, behind exclusive locks, and keeps a before-image of each object. So all that can fail
 * has been tried by the time that it answers, and neither decision needs any room.
 */
final class TransactionParticipant {
    private final Heap heap;
    private final ShardCollector collector;
    private final Mutator mutator;
    private final LockTable locks;
    private final ChannelQueues channels;

    TransactionParticipant(
            Heap heap, ShardCollector collector, Mutator mutator, LockTable locks, ChannelQueues channels) {
        this.heap = heap;
        this.collector = collector;
        this.mutator = mutator;
        this.locks = locks;
        this.channels = channels;
    }

    /** The rest of the request is this transaction's. */
    void prepare(TransactionId id, int home, int patienceMs) {
        locks.begin(id, home, patienceMs);
        mutator.onRollback(() -> locks.release(id));
    }

    void lock(long ref, LockMode mode) {
        if (mode == LockMode.TO_UNLINK) mutator.withOverdraft(() -> lock(ref, true));
        else lock(ref, mode == LockMode.EXCLUSIVE);
    }

    private void lock(long ref, boolean isExclusive) {
        int slot = mutator.readable(ref);
        if (heap.type(slot) > ObjectLayout.MAX_USER_TYPE)
            throw new RequestFailure("a channel takes part in a transaction only by sending and acknowledging");
        // T4, even to read. The copy will take writes at another shard, where this lock means nothing.
        if (heap.isFrozen(slot)) throw new RequestFailure(Outcome.FROZEN);
        if (isExclusive && locks.isLocked(ref)) throw locks.locked(ref);
        long beforeImage = isExclusive ? mutator.copy(slot, ObjectLayout.BEFORE_IMAGE) : Refs.NULL;
        locks.add(new LockTable.Lock(ref, beforeImage), isExclusive ? heap.imageBytes(slot) : 0);
    }

    /** Ends a transaction, unless it has ended already. */
    void decide(TransactionId id, boolean commits) {
        LockTable.Prepared prepared = locks.release(id);
        if (prepared == null) return;
        for (LockTable.ChannelLock lock : prepared.channelLocks) {
            channels.decide(lock, commits);
            collector.barrier().onUnpin(lock.channel());
            collector.barrier().onUnpin(lock.cell());
        }
        for (LockTable.Lock lock : prepared.locks) {
            if (!lock.isExclusive()) continue;
            int before = Refs.slot(lock.beforeImage());
            int slot = Refs.slot(lock.object());
            // A lock keeps nothing alive, so an object that became garbage meanwhile may have gone.
            Writer former = !commits && heap.contains(lock.object()) ? formerImage(slot, before) : null;
            collector.edges().spend(before, lock.object());
            if (former != null) collector.edges().replace(slot, former.array(), 0, former.length());
            collector.barrier().onUnpin(lock.beforeImage());
        }
    }

    private Writer formerImage(int slot, int before) {
        Writer image = new Writer(heap.imageBytes(before));
        heap.copyImage(before, image);
        Bytes.putI64(image.array(), 0, ObjectLayout.withType(heap.header(before), heap.type(slot)));
        return image;
    }

    /** Takes the body of a DELIVER frame, which was checked before it was logged. */
    void applyDeliveries(Reader in) {
        // Q3: an absent shard may be bringing an old object's only path to a new one.
        if (collector.boundary().lacksShard(DeliverMessage.read(in).source())) collector.forgetBoundary();
        while (in.hasMore()) {
            DeliveryKind kind = DeliveryKind.read(in);
            if (kind == DeliveryKind.OBJECT) fill(in.i64(), in);
            else decide(TransactionId.read(in), kind == DeliveryKind.COMMIT);
        }
    }

    /** X2. It has its room already. A repeat must change nothing, for the object may have been written to since. */
    private void fill(long blank, Reader image) {
        int at = image.position();
        int size = ObjectLayout.skip(image);
        if (heap.contains(blank) && heap.type(Refs.slot(blank)) == ObjectLayout.BLANK)
            collector.edges().replace(Refs.slot(blank), image.array(), at, size);
    }
}
