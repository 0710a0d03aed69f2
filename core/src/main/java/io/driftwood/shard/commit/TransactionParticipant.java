package io.driftwood.shard.commit;

import io.driftwood.gc.RootProvider.TransitWalk;
import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;
import java.nio.LongBuffer;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** This shard's side of transactions whose home is elsewhere: it takes in their new objects (X2), and their decisions (X5). */
public final class TransactionParticipant {
    private final Heap heap;
    private final ShardCollector collector;
    private final Mutator mutator;
    private final LockTable locks;
    private final EffectWriter writer;
    private long falsePosts;

    /** Null unless it leads. */
    public @Nullable Runnable onAbort;

    private @Nullable LongConsumer listener;

    public TransactionParticipant(ShardParts parts) {
        this.heap = parts.heap();
        this.collector = parts.collector();
        this.mutator = parts.mutator();
        this.locks = parts.locks();
        this.writer = new EffectWriter(parts);
    }

    /** X16: a leader is told the rank of each transaction that lets go of its locks. It must change nothing in the shard. */
    public void listen(@Nullable LongConsumer leader) {
        listener = leader;
    }

    /** Ends a transaction, unless it has ended already. Its prepare made every check and reserved its room. Returns how many locks it had. */
    public int decide(TransactionId id, boolean commits) {
        LockTable.Prepared prepared = locks.release(id);
        if (prepared == null) return 0;
        if (listener != null) listener.accept(id.rank());
        if (!commits && onAbort != null) onAbort.run();
        if (commits) writer.apply(prepared.effects);
        else writer.abort(prepared.effects);
        mutator.finish();
        return prepared.lockCount();
    }

    /**
     * X5. The home may have committed, and its program have let go of what the effects will store.
     *
     * <p>These pins need no barrier when they go. Each trace takes all that there are at its first instant, and nobody can read one.
     * Those that come later are a program's stores, which neither trace has to see.
     */
    public TransitWalk walkPins(LongConsumer pin, @Nullable Consumer<LongBuffer> unread) {
        Iterator<LockTable.Prepared> rest = locks.prepared().iterator();
        return () -> {
            if (!rest.hasNext()) return false;
            writer.forEachRef(rest.next().effects, pin, unread);
            return true;
        };
    }

    public void forEachPin(LongConsumer pin) {
        walkPins(pin, null).finish();
    }

    /** Takes the body of a DELIVER frame, which was checked before it was logged. */
    public void applyDeliveries(Reader in) {
        // Q3: an absent shard may be bringing an old object's only path to a new one.
        if (collector.boundary().lacksShard(DeliverMessage.read(in).source())) collector.forgetBoundary();
        while (in.hasMore()) {
            DeliveryKind kind = DeliveryKind.read(in);
            if (kind == DeliveryKind.OBJECT) fill(in.i64(), in);
            else decide(TransactionId.read(in), kind == DeliveryKind.COMMIT);
        }
    }

    /**
     * X2. A repeat must change nothing, for the object may have been written to since. An image that is larger than its blank's
     * room is passed over too, which harms only the program that lied about its size.
     */
    private void fill(long blank, Reader image) {
        int at = image.position();
        int size = ObjectLayout.skip(image);
        if (size <= heap.blankRoom(blank)) heap.fill(Refs.slot(blank), image.array(), at, size);
        else if (isFalse(blank, image.array(), at, size)) falsePosts++;
    }

    /** X15: whether the home's copy of a delivery that was passed over could differ from the object. A repeat's does not. */
    private boolean isFalse(long ref, byte[] image, int at, int size) {
        return ObjectLayout.isImmutable(Bytes.i64(image, at))
                && !(heap.contains(ref) && heap.hasImage(Refs.slot(ref), image, at, size));
    }

    /** How many such deliveries this member has met. It is not replicated, and never falls. */
    public long falsePosts() {
        return falsePosts;
    }
}
