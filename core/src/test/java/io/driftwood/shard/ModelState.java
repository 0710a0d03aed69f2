package io.driftwood.shard;

import static java.util.Objects.requireNonNull;

import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.Pins;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.TransactionId;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** All that the {@link ShardModel} knows, in ordinary collections of values that never change. */
final class ModelState {
    final long limitBytes;

    /** Shared by all copies: a request that fails has still used up the references that it was given (H1). */
    private final ModelSlots slots;

    final TreeMap<Long, ModelObject> objects = new TreeMap<>();
    final TreeMap<String, Long> roots = new TreeMap<>();
    final ModelDelegations delegations = new ModelDelegations();
    final TreeMap<Long, Pins.Ticket> tickets = new TreeMap<>();
    final ModelChannels channels = new ModelChannels(this);

    /** By the number of the move. */
    final TreeMap<Long, Departure> departing = new TreeMap<>();

    final TreeMap<Long, MoveOutcome> failedMoves = new TreeMap<>();
    final TreeMap<Long, Long> arriving = new TreeMap<>();
    final ModelTransactions transactions = new ModelTransactions(this);

    /** By their numbers. Those that have lapsed are left here. */
    final TreeMap<Long, ClaimTable.Claim> claims = new TreeMap<>();

    final Set<Long> committed = new HashSet<>();
    /** Every reference in the outbox. The other shard never acknowledges it. */
    final List<Long> posted = new ArrayList<>();

    /** What each object counts for, besides its slot. */
    private final TreeMap<Long, Integer> cells = new TreeMap<>();

    /** The objects that were leased with a cell. */
    private final Set<Long> sizedBlanks = new HashSet<>();

    /** What objects were before each change to this copy, the latest first. */
    private final ArrayDeque<Map.Entry<Long, ModelObject>> replaced = new ArrayDeque<>();

    private final BitSet liveSlots = new BitSet();
    boolean isUnlimited;
    private boolean isCallingOff;
    long departures;
    long clockMs;
    private long bytes;

    record Departure(long object, long home, Move.Stage stage) {}

    ModelState(long limitBytes) {
        this(limitBytes, new ModelSlots());
    }

    private ModelState(long limitBytes, ModelSlots slots) {
        this.limitBytes = limitBytes;
        this.slots = slots;
    }

    ModelState copy() {
        var copy = new ModelState(limitBytes, slots);
        copy.objects.putAll(objects);
        copy.roots.putAll(roots);
        delegations.copyTo(copy.delegations);
        copy.tickets.putAll(tickets);
        copy.claims.putAll(claims);
        copy.channels.copyFrom(channels);
        copy.departing.putAll(departing);
        copy.failedMoves.putAll(failedMoves);
        copy.arriving.putAll(arriving);
        copy.transactions.prepared.putAll(transactions.prepared);
        copy.committed.addAll(committed);
        copy.posted.addAll(posted);
        copy.cells.putAll(cells);
        copy.sizedBlanks.addAll(sizedBlanks);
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
        return create(SizeClasses.UNSIZED);
    }

    /** There must be room for a blank of any class. */
    long create(int sizeClass) {
        charge(8 + ObjectLayout.BLANK_BYTES);
        charge(-8 - ObjectLayout.BLANK_BYTES);
        RefWord one = lease(sizeClass, 1);
        return one.ref(Rig.SHARD, Long.numberOfTrailingZeros(one.mask()));
    }

    /** Makes from 1 to {@code most} blanks of one word. If there is no room for so many, it uses up no reference. */
    RefWord lease(int sizeClass, int most) {
        int cell = sizeClass == SizeClasses.UNSIZED ? ObjectLayout.BLANK_BYTES : SizeClasses.cellBytes(sizeClass);
        charge(most * (8 + cell));
        RefWord leased = slots.take(sizeClass, most, liveSlots);
        charge((leased.count() - most) * (8 + cell));
        for (long bits = leased.mask(); bits != 0; bits &= bits - 1) {
            long ref = leased.ref(Rig.SHARD, Long.numberOfTrailingZeros(bits));
            liveSlots.set(Refs.slot(ref));
            objects.put(ref, ModelObject.empty(ObjectLayout.BLANK, 0, 0));
            cells.put(ref, cell);
            if (sizeClass != SizeClasses.UNSIZED) sizedBlanks.add(ref);
        }
        return leased;
    }

    /** The reference that an object will get if so many others are made first. */
    long predict(int others) {
        var future = new ModelState(Long.MAX_VALUE, slots.copy());
        future.liveSlots.or(liveSlots);
        for (int i = 0; i < others; i++) future.create();
        return future.create();
    }

    long put(long ref, ModelObject object) {
        int more = growth(ref, object);
        charge(more);
        cells.merge(ref, more, Integer::sum);
        replaced.push(Map.entry(ref, get(ref)));
        objects.put(ref, object);
        return ref;
    }

    /** A batch has failed on that copy. An object that it had resized gets its image back, but not the spare room of its first cell. */
    void takeBack(ModelState failed) {
        for (Map.Entry<Long, ModelObject> old : failed.replaced) failed.force(old.getKey(), old.getValue());
        for (long ref : objects.keySet()) {
            bytes += failed.cell(ref) - cell(ref);
            cells.put(ref, failed.cell(ref));
        }
    }

    /** The room that the object has, or that the blank has claimed. */
    int cell(long ref) {
        return requireNonNull(cells.get(ref));
    }

    /** An object keeps the cell that it was leased with until it outgrows it, or shrinks. */
    int growth(long ref, ModelObject next) {
        boolean hasCell = get(ref).type() != ObjectLayout.BLANK || sizedBlanks.contains(ref);
        int more = cellBytes(next) - cell(ref);
        return more < 0 && hasCell && cellBytes(next) >= get(ref).bytes() ? 0 : more;
    }

    void free(long ref) {
        charge(-8 - cell(ref));
        cells.remove(ref);
        sizedBlanks.remove(ref);
        objects.remove(ref);
        liveSlots.clear(Refs.slot(ref));
    }

    private void charge(int more) {
        if (more > 0 && !isUnlimited && more > roomBytes() + (isCallingOff ? limitBytes / 32 : 0))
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
        transactions.requireNoWriter(value);
        transactions.requireNoKeyWriters(value);
        return object.type() == ObjectLayout.type(most)
                && object.type() <= ObjectLayout.MAX_USER_TYPE
                && object.refs().size() <= ObjectLayout.refs(most)
                && object.longs().size() <= ObjectLayout.longs(most)
                && object.blobs().size() <= ObjectLayout.blobs(most);
    }

    boolean isFrozen(long ref) {
        return departing.values().stream().anyMatch(move -> move.object == ref && move.stage == Move.Stage.SAVE);
    }

    long blankBytes() {
        return objects.keySet().stream()
                .filter(ref -> get(ref).type() == ObjectLayout.BLANK)
                .mapToLong(ref -> 8 + cell(ref))
                .sum();
    }

    long roomBytes() {
        return limitBytes - bytes - transactions.reservedBytes();
    }

    /** As {@link #put}, for what cannot be refused. */
    void force(long ref, ModelObject object) {
        int more = growth(ref, object);
        bytes += more;
        cells.merge(ref, more, Integer::sum);
        objects.put(ref, object);
    }

    List<Long> pins() {
        List<Long> pins = new ArrayList<>(roots.values());
        tickets.values().forEach(ticket -> pins.add(ticket.ref()));
        for (Departure move : departing.values()) if (move.object != Refs.NULL) pins.add(move.object);
        pins.addAll(arriving.values());
        pins.addAll(posted);
        transactions.prepared.values().forEach(prepared -> pins.addAll(prepared.pins()));
        return pins;
    }

    Set<Long> unreachable() {
        Set<Long> white = new HashSet<>(objects.keySet());
        for (var grey = new ArrayDeque<>(pins()); !grey.isEmpty(); ) {
            long ref = grey.remove();
            if (!white.remove(ref)) continue;
            grey.addAll(get(ref).refs());
            grey.addAll(channels.partsOf(ref));
        }
        return white;
    }

    Writer claim(long number, long asked, int lifeMs, SortedMap<Long, ClaimedUse> objects, Writer out) {
        claims.remove(number);
        long last = objects.keySet().stream()
                .flatMap(object -> claimsOn(object).stream())
                .mapToLong(ClaimTable.Claim::timestamp)
                .max()
                .orElse(0);
        long timestamp = asked > 0 ? asked : Math.max(last, last + 1);
        var claim =
                new ClaimTable.Claim(new TransactionId(1, number), timestamp, clockMs + Math.min(lifeMs, 500), objects);
        claims.put(number, claim);
        int most = 0;
        for (long object : objects.keySet()) {
            List<ClaimTable.Claim> queue = claimsOn(object);
            int turns = 0;
            List<ClaimedUse> ofTurn = new ArrayList<>();
            for (int i = queue.indexOf(claim); i >= 0; i--) {
                ClaimedUse use = useOf(queue.get(i), object);
                if (ofTurn.stream().anyMatch(use::clashesWith)) {
                    turns++;
                    ofTurn.clear();
                }
                ofTurn.add(use);
            }
            most = Math.max(most, turns);
        }
        return out.i64(timestamp).i32(most);
    }

    static ClaimedUse useOf(ClaimTable.Claim claim, long object) {
        return Objects.requireNonNull(claim.objects().get(object));
    }

    List<ClaimTable.Claim> claimsOn(long object) {
        return claims.values().stream()
                .filter(claim -> claim.endMs() >= clockMs && claim.objects().containsKey(object))
                .sorted(Comparator.comparingLong(ClaimTable.Claim::timestamp))
                .toList();
    }
}
