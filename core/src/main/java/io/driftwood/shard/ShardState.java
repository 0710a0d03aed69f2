package io.driftwood.shard;

import io.driftwood.collector.Collector;
import io.driftwood.collector.Fence;
import io.driftwood.collector.Owner;
import io.driftwood.collector.Surroundings;
import io.driftwood.heap.Heap;
import io.driftwood.heap.Pieces;
import io.driftwood.wire.Reader;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** All that a shard replicates. Only applying an entry changes it. */
final class ShardState implements Owner {
    private static final int TICKETS_ENDED_PER_ENTRY = 256;

    final Heap heap;
    final Collector collector;
    final Mutator mutator;
    final Lookahead lookahead;
    final Channels channels;
    final Pins pins = new Pins();
    final Departures departures;
    final Arrivals arrivals;
    final Sessions sessions;

    /** The shards that are known to be open, which they then are for good. Members' maps differ, so the log says. */
    final BitSet peers = new BitSet();

    private final Witness witness;

    /**
     * Each leader carries this on from the last entry by its own monotonic clock. So it may lose time but never gains
     * any, and no step of a wall clock can end a ticket early.
     */
    long clockMs;

    long entries;

    ShardState(int id, ShardContext context) {
        witness = context.witness();
        heap = new Heap(id);
        collector = new Collector(heap, this, new Surroundings(context.loop(), context.routes(), context.settings()));
        mutator = new Mutator(heap, collector);
        sessions = new Sessions(heap);
        lookahead = new Lookahead(heap);
        channels = new Channels(heap, mutator);
        departures = new Departures(heap, collector);
        arrivals = new Arrivals(heap, collector, mutator);
    }

    void applyHeader(Reader entry) {
        witness.applying(heap.shard(), entries + 1, entry.array(), entry.position(), entry.remaining());
        entries++;
        int epoch = entry.u8();
        if (epoch > heap.epoch()) {
            heap.raiseEpoch(epoch);
            collector.giveUpCycle();
        }
        clockMs = Math.max(clockMs, entry.i64());
        long limitBytes = entry.i64();
        mutator.setLimit(limitBytes);
        sessions.setLimit(limitBytes);
        for (int i = 0; i < TICKETS_ENDED_PER_ENTRY; i++) {
            Pins.Ticket ticket = pins.nextToEnd();
            if (ticket == null || ticket.endMs() >= clockMs) break;
            unpin(ticket);
        }
    }

    void unpin(Pins.Ticket ticket) {
        pins.remove(ticket);
        collector.unpinned(ticket.ref());
    }

    @Override
    public PinWalk walkPins() {
        return pins.new Walk();
    }

    @Override
    public void forEachMoving(LongConsumer pin) {
        departures.forEachPin(pin);
        arrivals.forEachPin(pin);
    }

    @Override
    public void fenced(Fence fence) {
        sessions.fenced(fence);
    }

    @Override
    public void freeing(long ref, boolean locally) {
        witness.freeing(ref, locally);
    }

    /** Everything but the heap's slots and the recorded replies. */
    Pieces head() {
        Pieces out = new Pieces();
        heap.writeHead(out.next().i64(entries).i64(clockMs));
        collector.write(out);
        pins.write(out.next());
        departures.write(out.next());
        arrivals.write(out.next());
        sessions.write(out);
        out.next().longs(peers.toLongArray());
        return out;
    }

    void readHead(Reader in) {
        entries = in.i64();
        clockMs = in.i64();
        heap.readHead(in);
        collector.read(in);
        pins.read(in);
        departures.read(in);
        arrivals.read(in);
        sessions.read(in);
        peers.or(BitSet.valueOf(in.longs()));
    }
}
