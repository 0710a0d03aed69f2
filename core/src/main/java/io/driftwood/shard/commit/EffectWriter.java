package io.driftwood.shard.commit;

import io.driftwood.gc.EdgeWriter;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.ChannelQueues;
import io.driftwood.shard.access.Effects;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.wire.Refs;
import java.util.function.LongConsumer;

/** The second pass over a commit's {@link Effects}, at the home at once and at a participant on the decision. Nothing here can fail. */
final class EffectWriter {
    private final Heap heap;
    private final EdgeWriter edges;
    private final ChannelQueues channels;

    EffectWriter(ShardParts parts) {
        this.heap = parts.heap();
        this.edges = parts.collector().edges();
        this.channels = parts.channels();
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
            if (kind != Effects.Kind.ACKNOWLEDGE && !heap.contains(target)) continue;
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
                case SEND -> channels.commitSend(target, value);
                case ACKNOWLEDGE -> channels.decideAcknowledgement(value, true);
            }
        }
    }

    /** Only an acknowledgement has anything to let go of. */
    void abort(Effects effects) {
        for (int i = 0; i < effects.count(); i++)
            if (effects.kind(i) == Effects.Kind.ACKNOWLEDGE) channels.decideAcknowledgement(effects.value(i), false);
    }

    /** The references that the effects will store, and the channels that they will change. */
    void forEachRef(Effects effects, LongConsumer each) {
        for (int i = 0; i < effects.count(); i++) {
            long value = effects.value(i);
            switch (effects.kind(i)) {
                case SET_LONG, ADD -> {}
                case SET_REF -> {
                    if (value != Refs.NULL) each.accept(value);
                }
                case REPLACE -> edges.forEachNewRef(effects.target(i), effects.images(), (int) value, each);
                case SEND, ACKNOWLEDGE -> {
                    each.accept(effects.target(i));
                    each.accept(value);
                }
            }
        }
    }
}
