package io.driftwood.shard;

import static java.util.Objects.requireNonNull;

import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Refs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that the {@link ShardModel} knows, in ordinary collections of values that never change. */
final class ModelState {
    private final long limitBytes;

    /** Shared by all copies: a request that fails has still used up the references that it was given (H1). */
    private final SlotTable slots;

    final TreeMap<Long, ModelObject> objects = new TreeMap<>();
    final TreeMap<String, Long> roots = new TreeMap<>();
    final TreeMap<Long, Pins.Ticket> tickets = new TreeMap<>();
    private final TreeMap<Long, List<Queued>> queues = new TreeMap<>();

    /** By the number of the move. */
    final TreeMap<Long, Departure> departing = new TreeMap<>();

    final TreeMap<Long, MoveOutcome> failedMoves = new TreeMap<>();
    final TreeMap<Long, Long> arriving = new TreeMap<>();
    /** By the number of the transaction. */
    final TreeMap<Long, List<LockTable.Lock>> prepared = new TreeMap<>();

    /** By their numbers. Those that have lapsed are left here. */
    final TreeMap<Long, ClaimTable.Claim> claims = new TreeMap<>();

    final Set<Long> committed = new HashSet<>();
    /** Every reference in the outbox. The other shard never acknowledges it. */
    final List<Long> posted = new ArrayList<>();

    private final BitSet liveSlots = new BitSet();
    boolean isPuttingBack;
    boolean isLockingToUnlink;
    private boolean isCallingOff;
    long departures;
    long clockMs;
    private long bytes;

    record Queued(long cell, long message, ModelObject body) {}

    record Departure(long object, long home, Move.Stage stage) {}

    /** References are given out by next fit, which is what makes them easy to guess. */
    private static final class SlotTable {
        final List<Integer> generations = new ArrayList<>();
        int cursor;

        int next(BitSet live) {
            int end = generations.size();
            if (live.nextClearBit(cursor) < end) return live.nextClearBit(cursor);
            return end - live.cardinality() > end / 8 ? live.nextClearBit(0) : end;
        }

        /** H6: as the cursor enters a word, its free slots all take the highest generation among them. */
        long take(BitSet live) {
            int slot = next(live);
            if (slot == generations.size()) generations.add(0);
            if (slot / 64 != cursor / 64) {
                int[] free = IntStream.range(slot / 64 * 64, Math.min(generations.size(), slot / 64 * 64 + 64))
                        .filter(each -> !live.get(each))
                        .toArray();
                int highest = IntStream.of(free).map(generations::get).max().orElseThrow();
                for (int each : free) generations.set(each, highest);
            }
            cursor = slot;
            generations.set(slot, generations.get(slot) + 1);
            return Refs.of(Rig.SHARD, slot, generations.get(slot));
        }
    }

    ModelState(long limitBytes) {
        this(limitBytes, new SlotTable());
    }

    private ModelState(long limitBytes, SlotTable slots) {
        this.limitBytes = limitBytes;
        this.slots = slots;
    }

    ModelState copy() {
        var copy = new ModelState(limitBytes, slots);
        copy.objects.putAll(objects);
        copy.roots.putAll(roots);
        copy.tickets.putAll(tickets);
        copy.claims.putAll(claims);
        copy.queues.putAll(queues);
        copy.departing.putAll(departing);
        copy.failedMoves.putAll(failedMoves);
        copy.arriving.putAll(arriving);
        copy.prepared.putAll(prepared);
        copy.committed.addAll(committed);
        copy.posted.addAll(posted);
        copy.liveSlots.or(liveSlots);
        copy.departures = departures;
        copy.clockMs = clockMs;
        copy.bytes = bytes;
        return copy;
    }

    ModelObject get(long ref) {
        return requireNonNull(objects.get(ref));
    }

    long create() {
        charge(8 + ObjectLayout.BLANK_BYTES);
        long ref = slots.take(liveSlots);
        liveSlots.set(slots.cursor);
        objects.put(ref, ModelObject.empty(ObjectLayout.BLANK, 0, 0));
        return ref;
    }

    /** The reference that an object will get if so many others are made first. */
    long predict(int others) {
        var table = new SlotTable();
        table.generations.addAll(slots.generations);
        table.cursor = slots.cursor;
        var future = new ModelState(Long.MAX_VALUE, table);
        future.liveSlots.or(liveSlots);
        for (int i = 0; i < others; i++) future.create();
        return future.create();
    }

    long put(long ref, ModelObject object) {
        charge(cellBytes(object) - cellBytes(get(ref)));
        objects.put(ref, object);
        return ref;
    }

    void free(long ref) {
        charge(-8 - cellBytes(get(ref)));
        objects.remove(ref);
        queues.remove(ref);
        liveSlots.clear(Refs.slot(ref));
    }

    private void charge(int more) {
        if (more > 0
                && bytes + more
                        > limitBytes
                                + (isPuttingBack
                                        ? limitBytes / 16
                                        : isCallingOff || isLockingToUnlink ? limitBytes / 32 : 0))
            throw new RequestFailure(Outcome.HEAP_FULL, limitBytes);
        bytes += more;
    }

    long bytes() {
        return bytes;
    }

    private static int cellBytes(ModelObject object) {
        int size = object.bytes();
        int step = size <= 256 || size > 8192 ? 8 : Integer.highestOneBit(size - 1) / 16;
        return object.type() == ObjectLayout.BLANK
                ? ObjectLayout.BLANK_BYTES
                : Math.max(16, Math.ceilDiv(size, step) * step);
    }

    /** What is pinned from now on is an object with the references of the one that was to move. */
    void callOff(long id) {
        Departure move = departing.get(id);
        if (move == null || move.stage != Move.Stage.SAVE) return;
        List<Long> refs = get(move.object).refs();
        ModelObject pinned = ModelObject.empty(ObjectLayout.BEFORE_IMAGE, refs.size(), 0);
        for (int field = 0; field < refs.size(); field++) pinned = pinned.withRef(field, refs.get(field));
        isCallingOff = true;
        departing.put(
                id, new Departure(refs.isEmpty() ? Refs.NULL : put(create(), pinned), move.home, Move.Stage.DROP));
        isCallingOff = false;
        failedMoves.put(id, MoveOutcome.CALLED_OFF);
    }

    MoveOutcome outcomeOf(long move) {
        if (move <= 0 || move > departures) return MoveOutcome.FORGOTTEN;
        Departure departure = departing.get(move);
        if (departure != null && departure.stage == Move.Stage.SAVE) return MoveOutcome.UNDER_WAY;
        return failedMoves.getOrDefault(move, MoveOutcome.MADE);
    }

    boolean fits(long value, long most) {
        ModelObject object = objects.get(value);
        if (object == null) return value == Refs.NULL;
        return object.type() == ObjectLayout.type(most)
                && object.type() <= ObjectLayout.MAX_USER_TYPE
                && object.refs().size() <= ObjectLayout.refs(most)
                && object.longs().size() <= ObjectLayout.longs(most)
                && object.blobs().size() <= ObjectLayout.blobs(most);
    }

    boolean isFrozen(long ref) {
        return departing.values().stream().anyMatch(move -> move.object == ref && move.stage == Move.Stage.SAVE);
    }

    Stream<LockTable.Lock> locks() {
        return prepared.values().stream().flatMap(List::stream);
    }

    void decide(long transaction, boolean commits) {
        for (LockTable.Lock lock : prepared.getOrDefault(transaction, List.of())) {
            if (!lock.isExclusive()) continue;
            ModelObject before = get(lock.beforeImage());
            if (!commits && objects.containsKey(lock.object()))
                force(lock.object(), before.withType(get(lock.object()).type()));
            force(lock.beforeImage(), ModelObject.empty(ObjectLayout.BEFORE_IMAGE, 0, 0));
        }
        prepared.remove(transaction);
    }

    /** As {@link #put}, for what cannot be refused. */
    void force(long ref, ModelObject object) {
        bytes += cellBytes(object) - cellBytes(get(ref));
        objects.put(ref, object);
    }

    List<Queued> queue(long channel) {
        return queues.getOrDefault(channel, List.of());
    }

    long setQueue(long channel, List<Queued> queue) {
        queues.put(channel, queue);
        return put(channel, get(channel).withLong(0, queue.size()));
    }

    List<Long> pins() {
        List<Long> pins = new ArrayList<>(roots.values());
        tickets.values().forEach(ticket -> pins.add(ticket.ref()));
        for (Departure move : departing.values()) if (move.object != Refs.NULL) pins.add(move.object);
        pins.addAll(arriving.values());
        pins.addAll(posted);
        locks().filter(LockTable.Lock::isExclusive).forEach(lock -> pins.add(lock.beforeImage()));
        return pins;
    }

    Set<Long> unreachable() {
        Set<Long> white = new HashSet<>(objects.keySet());
        for (var grey = new ArrayDeque<>(pins()); !grey.isEmpty(); ) {
            long ref = grey.remove();
            if (!white.remove(ref)) continue;
            grey.addAll(get(ref).refs());
            // A queue is linked, and one that has been garbage may have lost a link.
            for (Queued queued : queue(ref)) {
                if (!objects.containsKey(queued.cell)) break;
                grey.addAll(List.of(queued.cell, queued.message));
            }
        }
        return white;
    }

    List<ClaimTable.Claim> claimsOn(long object) {
        return claims.values().stream()
                .filter(claim -> claim.endMs() >= clockMs && claim.objects().containsKey(object))
                .sorted(Comparator.comparingLong(ClaimTable.Claim::timestamp))
                .toList();
    }
}
