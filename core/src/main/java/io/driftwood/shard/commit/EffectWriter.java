package io.driftwood.shard.commit;

import io.driftwood.gc.EdgeWriter;
import io.driftwood.heap.ChunkedBuffer;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.ChannelQueues;
import io.driftwood.shard.access.Effects;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.shard.access.TableSearch;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.nio.LongBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The second pass over a commit's {@link Effects}, at the home at once and at a participant on the decision. Nothing here can fail. */
final class EffectWriter {
    private static final int MAX_COMPARED_REFS = 256;
    private static final int MAX_IDLE_BYTES = 16 << 10;

    private final Heap heap;
    private final EdgeWriter edges;
    private final ChannelQueues channels;
    private final TableSearch tables;

    // A table whose entry comes or goes, before and after.
    private final Writer before = new Writer(0);
    private final Writer after = new Writer(0);

    EffectWriter(ShardParts parts) {
        this.heap = parts.heap();
        this.edges = parts.collector().edges();
        this.channels = parts.channels();
        this.tables = new TableSearch(heap);
    }

    /** Gives each message its cell. Nobody can reach either until the send takes effect. */
    void makeCells(Effects effects) {
        for (int i = 0; i < effects.count(); i++)
            if (effects.kind(i) == Effects.Kind.SEND) effects.setValue(i, channels.cellFor(effects.value(i)));
    }

    void apply(Effects effects) {
        for (int i = 0, count = effects.count(); i < count; i++) {
            Effects.Kind kind = effects.kind(i);
            long target = effects.target(i);
            // A lock keeps nothing alive, so an object that became garbage after its prepare may have gone.
            if (kind != Effects.Kind.ACKNOWLEDGE && !heap.find(target)) continue;
            int slot = Refs.slot(target);
            int field = effects.field(i);
            long value = effects.value(i);
            switch (kind) {
                case SET_REF -> {
                    if (heap.getRef(slot, field) != value) edges.setRef(slot, field, value);
                }
                case SET_LONG -> heap.setLong(slot, field, value);
                case ADD -> heap.setLong(slot, field, heap.getLong(slot, field) + value);
                case REPLACE -> edges.replace(slot, effects.images(), (int) value, field);
                case SET_ENTRY, INSERT_ENTRY ->
                    setEntry(slot, effects.images(), field, value, kind == Effects.Kind.INSERT_ENTRY);
                case SEND -> channels.commitSend(target, value);
                case ACKNOWLEDGE -> channels.decideAcknowledgement(value, true);
            }
        }
    }

    /** X12. Only if a program has made a table with keys out of order can a search disagree with the prepare's. It then adds no more than it was promised. */
    private void setEntry(int slot, byte[] keys, int lengthAt, long value, boolean mayInsert) {
        int at = lengthAt + Integer.BYTES;
        int length = Bytes.i32(keys, lengthAt);
        int entry = tables.find(slot, keys, at, length);
        Invariants.check(entry != TableLayout.NOT_COVERED, "X12: a table keeps its fences while a key is locked");
        if (entry >= 0 && value != Refs.NULL) {
            if (heap.getRef(slot, entry) != value) edges.setRef(slot, entry, value);
        } else if (entry >= 0 || (mayInsert && tables.entries(slot) < TableLayout.MAX_ENTRIES)) {
            heap.copyImage(slot, before);
            if (entry >= 0) TableLayout.writeWithout(before.array(), entry, after);
            else TableLayout.writeWith(before.array(), ~entry, keys, at, length, value, after);
            edges.replace(slot, after.array(), 0, after.length());
            before.reset(MAX_IDLE_BYTES);
            after.reset(MAX_IDLE_BYTES);
        }
    }

    /** Only an acknowledgement has anything to let go of. */
    void abort(Effects effects) {
        for (int i = 0; i < effects.count(); i++)
            if (effects.kind(i) == Effects.Kind.ACKNOWLEDGE) channels.decideAcknowledgement(effects.value(i), false);
    }

    /**
     * The references that the effects will store, and the channels that they will change.
     *
     * @param unread G11: takes those of a wide image. Null before version 10 of the protocol
     */
    void forEachRef(Effects effects, LongConsumer each, @Nullable Consumer<LongBuffer> unread) {
        for (int i = 0; i < effects.count(); i++) {
            long value = effects.value(i);
            switch (effects.kind(i)) {
                case SET_LONG, ADD -> {}
                case SET_REF, SET_ENTRY, INSERT_ENTRY -> {
                    if (value != Refs.NULL) each.accept(value);
                }
                case REPLACE -> {
                    int refs = ObjectLayout.refs(Bytes.i64(effects.images(), (int) value));
                    if (unread == null || refs <= MAX_COMPARED_REFS)
                        edges.forEachNewRef(effects.target(i), effects.images(), (int) value, each);
                    else
                        unread.accept(
                                ChunkedBuffer.longs(effects.images(), (int) value + ObjectLayout.refOffset(0), refs));
                }
                case SEND, ACKNOWLEDGE -> {
                    each.accept(effects.target(i));
                    each.accept(value);
                }
            }
        }
    }
}
