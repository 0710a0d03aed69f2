package io.driftwood.shard;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Forwardings;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;

/** T4: this shard's side of other shards' migrations. Each source is an exactly-once client of it. */
final class IncomingMigrations {
    private final Heap heap;
    private final ShardCollector collector;
    private final Mutator mutator;
    private final Forwarders forwarders;
    private final BooleanSupplier copiesHaveIds;
    private final TreeMap<Integer, Source> sources = new TreeMap<>();

    private static final class Source {
        /** Moves below this are past their SAVE. A late SAVE for one would make a copy that nobody ever unpins. */
        long oldest;

        final TreeMap<Long, Arrival> arrivals = new TreeMap<>();
    }

    /**
     * @param copy null if the shard was full: a refusal is a recorded result too (R5)
     * @param origin the id that a pinned copy is to have if its move is committed, or null
     * @param checksum that of its image as it came
     */
    private record Arrival(long copy, boolean pinned, long origin, int checksum) {
        static Arrival unpinned(long copy) {
            return new Arrival(copy, false, Refs.NULL, 0);
        }
    }

    IncomingMigrations(
            Heap heap,
            ShardCollector collector,
            Mutator mutator,
            Forwarders forwarders,
            BooleanSupplier copiesHaveIds) {
        this.forwarders = forwarders;
        this.copiesHaveIds = copiesHaveIds;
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
        var over = source.arrivals.headMap(source.oldest);
        // Before copies had ids, one of these was still pinned only if the source had lost the move, in a founding.
        if (!copiesHaveIds.getAsBoolean()) for (long lost : List.copyOf(over.keySet())) unpin(source, lost, false);
        over.values().removeIf(arrival -> !arrival.pinned());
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
                forwarders.shorten(shortcut.home(), shortcut.from(), shortcut.to());
            }
            case PROVE -> {
                Arrival arrival = source.arrivals.get(id);
                if (arrival != null) accept(arrival);
            }
            case UNPIN -> unpin(source, id, true);
            case DROP -> {
                unpin(source, id, false);
                // Its SAVE may still be on its way.
                if (id >= source.oldest) source.arrivals.putIfAbsent(id, Arrival.unpinned(Refs.NULL));
            }
        }
    }

    /** Step 2. Nothing points to the copy until the source hears of it, so it is pinned meanwhile. */
    private Arrival save(Reader image) {
        try {
            long copy = mutator.create();
            mutator.fill(Refs.slot(copy), image.array(), image.position(), ObjectLayout.skip(image));
            collector.export(copy);
            boolean hasId = copiesHaveIds.getAsBoolean() && image.hasMore();
            return new Arrival(copy, true, hasId ? image.i64() : Refs.NULL, hasId ? checksumOf(copy) : 0);
        } catch (RequestFailure full) {
            mutator.rollBack();
            return Arrival.unpinned(Refs.NULL);
        } finally {
            mutator.finish();
        }
    }

    /** @param isCommitted whether the source has said that the object is a forwarder */
    private void unpin(Source source, long id, boolean isCommitted) {
        Arrival arrival = source.arrivals.get(id);
        if (arrival == null || !arrival.pinned()) return;
        if (isCommitted || isWritten(arrival)) accept(arrival);
        source.arrivals.put(id, Arrival.unpinned(arrival.copy()));
        collector.barrier().onUnpin(arrival.copy());
    }

    /** T7. A program learns of a copy only from its forwarder, so a write proves the move even if the source is lost. */
    private boolean isWritten(Arrival arrival) {
        return arrival.origin() != Refs.NULL && checksumOf(arrival.copy()) != arrival.checksum();
    }

    private int checksumOf(long copy) {
        Writer image = new Writer();
        heap.copyImage(Refs.slot(copy), image);
        var checksum = new CRC32C();
        checksum.update(image.array(), 0, image.length());
        return (int) checksum.getValue();
    }

    private void accept(Arrival arrival) {
        if (arrival.origin() != Refs.NULL) heap.setOrigin(Refs.slot(arrival.copy()), arrival.origin());
    }

    private Stream<Arrival> pinned() {
        return sources.values().stream()
                .flatMap(source -> source.arrivals.values().stream())
                .filter(Arrival::pinned);
    }

    void acceptWritten() {
        pinned().filter(this::isWritten).forEach(this::accept);
    }

    /** Those of these objects that are copies, and have yet to be given their ids. */
    long[] unproven(long[] refs) {
        Set<Long> waiting = pinned().filter(arrival -> arrival.origin() != heap.origin(Refs.slot(arrival.copy())))
                .map(Arrival::copy)
                .collect(Collectors.toSet());
        return LongStream.of(refs).filter(waiting::contains).toArray();
    }

    /** T7. A forwarder leads to each of these, and only a committed move makes one. */
    void acceptForwarded(long[] copies) {
        Arrays.sort(copies);
        pinned().filter(arrival -> Arrays.binarySearch(copies, arrival.copy()) >= 0)
                .forEach(this::accept);
    }

    /** T7. A copy that is moving on may have left with no id, so its birthplace must ask again. */
    void applyCensus(Forwardings found) {
        LongArrayList copies = new LongArrayList();
        found.forEach((_, copy) -> copies.addLong(copy));
        acceptForwarded(copies.toLongArray());
        found.forEach((id, copy) -> {
            int slot = Refs.slot(copy);
            boolean isHere = heap.contains(copy) && !heap.isFrozen(slot) && forwarders.targetOf(copy) == Refs.NULL;
            if (isHere && heap.origin(slot) == Refs.NULL) heap.setOrigin(slot, id);
        });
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
        return pinned().anyMatch(arrival -> arrival.copy() == ref);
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
            source.arrivals.forEach((id, arrival) -> {
                out.i64(id).i64(arrival.copy()).bool(arrival.pinned());
                if (arrival.pinned() && copiesHaveIds.getAsBoolean())
                    out.i64(arrival.origin()).i32(arrival.checksum());
            });
        });
    }

    void read(Reader in) {
        for (int left = in.count(14); left > 0; left--) {
            Source source = new Source();
            sources.put(in.u16(), source);
            source.oldest = in.i64();
            for (int more = in.count(17); more > 0; more--) source.arrivals.put(in.i64(), readArrival(in));
        }
    }

    private Arrival readArrival(Reader in) {
        long copy = in.i64();
        if (!in.bool()) return Arrival.unpinned(copy);
        return copiesHaveIds.getAsBoolean()
                ? new Arrival(copy, true, in.i64(), in.i32())
                : new Arrival(copy, true, Refs.NULL, 0);
    }
}
