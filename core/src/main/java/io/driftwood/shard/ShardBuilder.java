package io.driftwood.shard;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.CollectorSettings;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.platform.StillLoop;
import io.driftwood.raft.StateMachine;
import io.driftwood.shard.access.Pins;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Routes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Makes the state of a shard that has no log yet, out of what its programs can see: objects under the references that they have,
 * channels, roots and tickets. Nothing is under way in it. Its callers need know nothing of how a shard keeps these.
 */
public final class ShardBuilder implements AutoCloseable {
    private record Channel(long ref, int capacity, long[] repeats, long[] others) {}

    private final ShardState state;
    private final List<Channel> channels = new ArrayList<>();
    private int unaccountedSlots;

    /**
     * @param slots how many have ever been used. Each must then be given as an object, a channel or unused
     * @param baseGeneration every new object's generation is to be above this (H2)
     */
    public ShardBuilder(int shard, int slots, int baseGeneration) {
        var nowhere = new Routes(_ -> {
            throw new IllegalStateException("a shard that is being built sends nothing");
        });
        var loop = new StillLoop(new SplittableRandom(shard));
        state = new ShardState(
                shard,
                new ShardContext(loop, nowhere, CollectorSettings.DEFAULT, ShardObserver.NONE, new MemoryBudget()));
        state.heap.adoption().inherit(slots, baseGeneration);
        unaccountedSlots = slots;
    }

    public void object(long ref, byte[] image) {
        adopt(ref);
        state.collector.edges().replace(Refs.slot(ref), image, 0, image.length);
    }

    private void adopt(long ref) {
        state.heap.adoption().adopt(ref);
        unaccountedSlots--;
    }

    /** H1: these slots hold nothing, and have given out generations up to this one. */
    public void unused(int firstSlot, int count, int generation) {
        for (int slot = firstSlot; slot < firstSlot + count; slot++)
            state.heap.adoption().adoptFree(slot, generation);
        unaccountedSlots -= count;
    }

    /**
     * Its messages are objects of this shard, and may be more than its capacity.
     *
     * @param repeats those that come first, and may have been received before
     */
    public void channel(long ref, int capacity, long[] repeats, long[] others) {
        adopt(ref);
        channels.add(new Channel(ref, capacity, repeats, others));
    }

    public void root(String name, long ref) {
        state.pins.setRoot(name, ref);
    }

    /** @param lifeMs what is left of it */
    public void ticket(long number, long ref, long lifeMs, int token) {
        state.pins.add(new Pins.Ticket(number, ref, state.clockMs + lifeMs, token));
    }

    /** The checkpoint must have been written before this is closed. */
    public StateMachine.Checkpoint finish() {
        // A channel's own parts take free slots, whose generations must all be known by then.
        check(unaccountedSlots == 0, "H1: every slot of an inherited shard is accounted for");
        state.mutator.setLimit(Long.MAX_VALUE / 2);
        for (Channel channel : channels) {
            state.channels.open(channel.ref, channel.capacity);
            for (long message : channel.repeats) append(channel.ref, message, 1);
            for (long message : channel.others) append(channel.ref, message, 0);
            state.mutator.finish();
        }
        return new ShardCheckpoint(state);
    }

    private void append(long channel, long message, int attempts) {
        state.channels.append(channel, message, attempts);
        state.mutator.finish();
    }

    @Override
    public void close() {
        state.sessions.close();
        state.heap.close();
    }
}
