package io.driftwood.client;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * A handle on an object, which keeps it alive until the handle's {@link Scope} closes. Handles are equal if they name
 * the same object, whichever scopes they are in. The null reference is Java's {@code null}.
 *
 * <p>A handle's hash never changes, so that of a transaction's new object can be in a set or a map before the commit. A batch's handle has none until then.
 */
public final class Ref {
    private static final AtomicReferenceFieldUpdater<Ref, @Nullable Object> RECORD =
            AtomicReferenceFieldUpdater.<Ref, @Nullable Object>newUpdater(Ref.class, Object.class, "record");

    final HandleOwner owner;

    /** Changes once, if a batch made this handle: from NULL to a name in that batch, and at its commit to the id. */
    long id;

    /** Set once, if at all. */
    @Nullable
    EarlyHash earlyHash;

    /** See {@link #tieTo}. */
    private volatile @Nullable Object record;

    Ref(HandleOwner owner, long id) {
        this.owner = owner;
        this.id = id;
    }

    /**
     * Names the object for all its life, through every migration, and never names another in this cluster. It keeps nothing alive.
     * To keep an id outside the heap, use {@link #objectId}.
     */
    public long id() {
        if (isPending()) throw new BadArgumentException("this object's transaction or batch has not committed");
        return id;
    }

    /** For collections. It is false of an object that has no {@link #id} yet. */
    public boolean hasId(long other) {
        return id == other;
    }

    /** Its {@link #id} together with its cluster's, so that a cluster which is restored from a backup can't mistake it. */
    public ObjectId objectId() {
        return owner.engine.topology().objectId(id());
    }

    /** The shard that the object was born on. It is still there unless it has migrated: see {@link Scope#locate}. */
    public int homeShard() {
        return Refs.shard(id());
    }

    /** The node that should lead {@link #homeShard}, or 0 if this program has yet to hear of that shard. */
    public int homeNode() {
        return owner.engine.nodeOf(homeShard());
    }

    /** Whether its scope is still open. */
    public boolean isHeld() {
        return !owner.isClosed();
    }

    /**
     * For the typed layer: this handle's client keeps something reachable until the JVM has dropped its holder, or the client itself. What is
     * kept must not lead to the holder.
     */
    public void keepInClient(Object holder, Object kept) {
        owner.engine.keepFor(holder, kept);
    }

    /**
     * For the typed layer: has this very handle remember the record that it was read into, and says whether it does. It won't if it has
     * another, or if keeping the record's other handles reachable could keep their objects alive.
     */
    public boolean tieTo(Object read) {
        return !owner.isAutomatic() && !isPending() && RECORD.compareAndSet(this, null, read);
    }

    public boolean isTiedTo(Object read) {
        return record == read;
    }

    /** Whether it is for an object of a transaction or batch that has not committed. */
    public boolean isPending() {
        return id == Refs.NULL || Refs.isName(id);
    }

    @Override
    public boolean equals(Object other) {
        return other == this || other instanceof Ref that && id == that.id && !isPending() && heap() == that.heap();
    }

    @Override
    public int hashCode() {
        EarlyHash early = earlyHash;
        if (early != null) return early.value;
        if (isPending()) return owner.hashEarly(this).value;
        early = EarlyHash.find(heap(), id);
        if (early == null) return EarlyHash.spread(id);
        earlyHash = early;
        return early.value;
    }

    /** Unrelated clusters use the same ids. A cluster shares this with its backups. */
    long heap() {
        return ClusterMap.origin(owner.engine.cluster());
    }

    /** As {@code shard:slot:generation}. */
    @Override
    public String toString() {
        return isPending() ? "(not yet allocated)" : Refs.format(id);
    }
}
