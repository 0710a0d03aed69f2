package io.driftwood.shard;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** T4: this shard's side of other shards' migrations. Each source is an exactly-once client of it. */
final class IncomingMigrations {
    private final Heap heap;
    private final ShardCollector collector;
    private final Mutator mutator;
    private final TreeMap<Integer, Source> sources = new TreeMap<>();

    private static final class Source {
        /** Moves below this are over. A late SAVE for one would make a copy that nobody ever unpins. */
        long oldest;

        final TreeMap<Long, Arrival> arrivals = new TreeMap<>();
    }

    /** @param copy null if the shard was full: a refusal is a recorded result too (R5) */
    private record Arrival(long copy, boolean pinned) {}

    IncomingMigrations(Heap heap, ShardCollector collector, Mutator mutator) {
        this.heap = heap;
        this.collector = collector;
        this.mutator = mutator;
    }

    /** @param in at what comes after the message */
    void applyQuestion(MoveMessage move, Reader in) {
        int shard = move.source();
        long id = move.id();
        Source source = sources.computeIfAbsent(shard, _ -> new Source());
        source.oldest = Math.max(source.oldest, move.oldest());
        while (!source.arrivals.isEmpty() && source.arrivals.firstKey() < source.oldest) {
            // Still pinned only if the source has lost the move, and so only during a founding.
            unpin(source, source.arrivals.firstKey());
            source.arrivals.pollFirstEntry();
        }
        switch (move.stage()) {
            case SAVE -> {
                if (id < source.oldest || source.arrivals.containsKey(id)) return;
                // Q3: the answer tells the absent shard of a new object. No other answer does, and a shard whose log
                // is stuck asks again without end.
                if (collector.boundary().lacksShard(shard)) collector.forgetBoundary();
                source.arrivals.put(id, save(in));
            }
            case SHORTEN -> {
                var shortcut = MoveMessage.Shortcut.read(in);
                shorten(heap, collector, shortcut.home(), shortcut.from(), shortcut.to());
            }
            case UNPIN -> unpin(source, id);
            case DROP -> {
                unpin(source, id);
                // Its SAVE may still be on its way.
                if (id >= source.oldest) source.arrivals.putIfAbsent(id, new Arrival(Refs.NULL, false));
            }
        }
    }

    /** Step 2. Nothing points to the copy until the source hears of it, so it is pinned meanwhile. */
    private Arrival save(Reader image) {
        try {
            long copy = mutator.create();
            mutator.fill(Refs.slot(copy), image.array(), image.position(), ObjectLayout.skip(image));
            collector.export(copy);
            return new Arrival(copy, true);
        } catch (RequestFailure full) {
            mutator.rollBack();
            return new Arrival(Refs.NULL, false);
        } finally {
            mutator.finish();
        }
    }

    /** A compare-and-set, so that a late repeat cannot undo a later move's shortening. */
    static void shorten(Heap heap, ShardCollector collector, long home, long from, long to) {
        int slot = Refs.slot(home);
        if (!heap.contains(home) || heap.type(slot) != ObjectLayout.FORWARDER) return;
        if (heap.getRef(slot, 0) != from) return;
        collector.edges().setRef(slot, 0, to);
    }

    private void unpin(Source source, long id) {
        Arrival arrival = source.arrivals.get(id);
        if (arrival == null || !arrival.pinned()) return;
        source.arrivals.put(id, new Arrival(arrival.copy(), false));
        collector.barrier().onUnpin(arrival.copy());
    }

    /** No move may be under way anywhere, and no cycle. */
    void forgetAll() {
        sources.clear();
    }

    /** The recorded result of a SAVE. For a move that is over it means nothing, and the source ignores it. */
    long copy(int shard, long id) {
        Source source = sources.get(shard);
        Arrival arrival = source == null ? null : source.arrivals.get(id);
        return arrival == null ? Refs.NULL : arrival.copy();
    }

    /** Whether this is a copy whose source has not finished with it. */
    boolean isArriving(long ref) {
        return sources.values().stream().anyMatch(source -> source.arrivals.containsValue(new Arrival(ref, true)));
    }

    void forEachPin(LongConsumer pin) {
        for (Source source : sources.values()) {
            for (Arrival arrival : source.arrivals.values()) if (arrival.pinned()) pin.accept(arrival.copy());
        }
    }

    void write(Writer out) {
        out.i32(sources.size());
        sources.forEach((shard, source) -> {
            out.u16(shard).i64(source.oldest).i32(source.arrivals.size());
            source.arrivals.forEach(
                    (id, arrival) -> out.i64(id).i64(arrival.copy()).bool(arrival.pinned()));
        });
    }

    void read(Reader in) {
        for (int left = in.count(14); left > 0; left--) {
            Source source = new Source();
            sources.put(in.u16(), source);
            source.oldest = in.i64();
            for (int more = in.count(17); more > 0; more--)
                source.arrivals.put(in.i64(), new Arrival(in.i64(), in.bool()));
        }
    }
}
