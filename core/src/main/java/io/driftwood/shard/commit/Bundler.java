package io.driftwood.shard.commit;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Effects;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;

/**
 * X15: chooses which of a commit's puts a leader keeps as {@link HomeCopies}, and how.
 *
 * <p>Many commits make a few immutable objects and store one of them in a field. Readers then come by that field, and want them all. So
 * all are one bundle, this shard's own too, and it takes the place of the bundle that the field led to before. A busy field therefore
 * uses the same memory again and again, and the ring is not filled with its former values.
 *
 * <p>Of any other commit, each immutable post is a bundle by itself.
 */
final class Bundler {
    private final Heap heap;
    private final ShardCollector collector;
    // The put that the commit stores, and the effect that does.
    private int head;
    private int headEffect;

    Bundler(Heap heap, ShardCollector collector) {
        this.heap = heap;
        this.collector = collector;
    }

    /** The puts have been applied, and the effects have not. */
    void keep(PutList puts, boolean hasPosts, Effects effects, HomeCopies copies) {
        // Without posts, a bundle is worth only room that would otherwise be wasted.
        if (!hasPosts && copies.isEmpty()) return;
        if (!copies.canBundle(puts.count(), puts.bytes()) || !areImmutable(puts) || !findOnlyHead(puts, effects)) {
            if (hasPosts) keepEachPost(puts, copies);
            return;
        }
        if (hasPosts) exportRefsOfLocal(puts);
        long former = heap.getRef(Refs.slot(effects.target(headEffect)), effects.field(headEffect));
        long old = pointsTo(puts, head, former) ? HomeCopies.NONE : copies.findIfIndexed(former);
        if (old != HomeCopies.NONE && copies.fitIn(old, puts.count(), puts.bytes()))
            copies.replace(old, puts.blank(head), puts, hasPosts);
        else if (hasPosts) copies.add(puts.blank(head), puts, 0, puts.count());
    }

    /**
     * L1, once, spares every read L2. What the posts point to has been exported already, and whatever is bound up with a post would have
     * had to wait for a global cycle anyway.
     */
    private void exportRefsOfLocal(PutList puts) {
        for (int put = 0; put < puts.count(); put++)
            if (heap.isLocal(puts.blank(put))) collector.exportRefsOf(puts.request(), puts.imageAt(put));
    }

    private void keepEachPost(PutList puts, HomeCopies copies) {
        for (int put = 0; put < puts.count(); put++)
            if (!heap.isLocal(puts.blank(put)) && canCopy(puts, put)) copies.add(puts.blank(put), puts, put, 1);
    }

    /** A mutable one may be changed as soon as it has been delivered. */
    private static boolean canCopy(PutList puts, int put) {
        return ObjectLayout.isImmutable(puts.header(put));
    }

    private static boolean areImmutable(PutList puts) {
        for (int put = 0; put < puts.count(); put++) if (!canCopy(puts, put)) return false;
        return true;
    }

    private boolean findOnlyHead(PutList puts, Effects effects) {
        int found = 0;
        for (int effect = 0, count = effects.count(); effect < count; effect++) {
            Effects.Kind kind = effects.kind(effect);
            // T2: nobody may read a message before it is leased.
            if (kind == Effects.Kind.SEND) return false;
            if (kind != Effects.Kind.SET_REF) continue;
            long value = effects.value(effect);
            for (int put = 0; put < puts.count(); put++) {
                if (puts.blank(put) != value) continue;
                found++;
                head = put;
                headEffect = effect;
            }
        }
        return found == 1;
    }

    /** As when a list gets a new first link. Its readers will still want the former one. */
    private static boolean pointsTo(PutList puts, int put, long ref) {
        for (int field = ObjectLayout.refs(puts.header(put)) - 1; field >= 0; field--)
            if (Bytes.i64(puts.request(), puts.imageAt(put) + ObjectLayout.refOffset(field)) == ref) return true;
        return false;
    }
}
