package io.driftwood.shard;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MoveOutcome;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** T4: the migrations that this shard is the source of. It drives them through its log, so a new leader carries on. */
final class OutgoingMigrations {
    private static final int MAX_MOVES = Limit.MIGRATIONS.max();

    /** So that one unreachable destination cannot take every place. */
    private static final int MAX_MOVES_TO_ONE_SHARD = Limit.MIGRATIONS_TO_ONE_SHARD.max();

    /** So many may wait for each shard even when those that are down have taken every place. */
    private static final int FEW_MOVES = 4;

    static final int EARLY_COPIES_SINCE_PROTOCOL = 12;

    /** More than an object takes beside its references. */
    private static final int COPY_OVERHEAD_BYTES = 64;

    private final Heap heap;
    private final ShardCollector collector;
    private final Mutator mutator;
    private final Forwarders forwarders;
    private final BooleanSupplier copiesHaveIds;
    private final TreeMap<Long, Move> moves = new TreeMap<>();
    private final FailedMoves failed = new FailedMoves();
    private long started;

    /** Whether some move has reached a stage that the leader has not asked for yet. */
    boolean hasNews;

    OutgoingMigrations(
            Heap heap,
            ShardCollector collector,
            Mutator mutator,
            Forwarders forwarders,
            BooleanSupplier copiesHaveIds) {
        this.forwarders = forwarders;
        this.copiesHaveIds = copiesHaveIds;
        this.mutator = mutator;
        this.heap = heap;
        this.collector = collector;
    }

    /**
     * Step 1. Returns the number of the move. The request ends in BUSY if too many are under way.
     *
     * @param copiesEarly whether a move that the overdraft could not call off takes its room now, or ends in HEAP_FULL
     */
    long start(int slot, long home, int destination, boolean copiesEarly) {
        if (copiesHaveIds.getAsBoolean()) {
            checkRoom(move -> move.needs(destination), FEW_MOVES);
            if (!heap.isLocal(home)) checkRoom(move -> move.needs(Refs.shard(home)), FEW_MOVES);
        } else {
            checkRoom(move -> move.destination == destination, 0);
        }
        // M2: the destination remembers every move since the oldest that it may yet be asked to save.
        long oldest = oldestTo(destination, Move.Stage.SAVE);
        if (oldest != 0 && started - oldest >= Limit.MIGRATIONS_PAST_OLDEST.max())
            throw RequestFailure.busy(Limit.MIGRATIONS_PAST_OLDEST);
        long references = copiesEarly && !fitsOverdraft(slot) ? copyReferences(slot) : Refs.NULL;
        long id = ++started;
        Move begun = new Move(id, heap.refAt(slot), home, destination);
        begun.copy = references;
        moves.put(id, begun);
        heap.setFrozen(slot, true);
        collector.departing(slot);
        // The copy will point to these from another shard, and no program will say so in a root update.
        for (int field = ObjectLayout.refs(heap.header(slot)) - 1; field >= 0; field--)
            collector.export(heap.getRef(slot, field));
        hasNews = true;
        return id;
    }

    /** Beside the moves that may need it, and those that have been called off. */
    private boolean fitsOverdraft(int slot) {
        long bytes = copyBytes(slot);
        for (Move move : moves.values()) {
            if (move.stage == Move.Stage.SAVE && move.copy == Refs.NULL) bytes += copyBytes(Refs.slot(move.object));
            if (move.stage == Move.Stage.DROP && move.copy != Refs.NULL) {
                long takenBytes = copyBytes(Refs.slot(move.copy));
                if (takenBytes <= mutator.mostOverdraftBytes()) bytes += takenBytes;
            }
        }
        return bytes <= mutator.mostOverdraftBytes();
    }

    /** At most: a cell is up to a sixteenth larger than its image. */
    private long copyBytes(int slot) {
        long refs = ObjectLayout.refs(heap.header(slot));
        return refs == 0 ? 0 : refs * Long.BYTES * 17 / 16 + COPY_OVERHEAD_BYTES;
    }

    private void checkRoom(Predicate<Move> goesSameWay, int reserved) {
        long sameWay = moves.values().stream().filter(goesSameWay).count();
        if (moves.size() >= MAX_MOVES && sameWay >= reserved) throw RequestFailure.busy(Limit.MIGRATIONS);
        if (sameWay >= MAX_MOVES_TO_ONE_SHARD) throw RequestFailure.busy(Limit.MIGRATIONS_TO_ONE_SHARD);
    }

    /** The number of the latest move. */
    long started() {
        return started;
    }

    boolean haveEndedThrough(long id) {
        return moves.floorKey(id) == null;
    }

    boolean needsProof(Move move) {
        return copiesHaveIds.getAsBoolean() && move.stage == Move.Stage.SHORTEN && !move.isProven;
    }

    /** @param isLogged whether every member must give the same answer, and so can't go by what only the leader has heard */
    MoveOutcome outcomeOf(long id, boolean isLogged) {
        Move move = moves.get(id);
        if (move != null && move.stage == Move.Stage.SAVE) return MoveOutcome.UNDER_WAY;
        // T7: until the destination knows of the commit, the object would be lost with this shard.
        if (move != null && !isLogged && copiesHaveIds.getAsBoolean() && move.isCommitted() && !move.isProven)
            return MoveOutcome.UNDER_WAY;
        return id <= started ? failed.outcomeOf(id) : MoveOutcome.FORGOTTEN;
    }

    /** Takes back {@link #start}, in the same request. What it told the collector only keeps more alive. */
    void cancelLatest() {
        heap.setFrozen(Refs.slot(moves.pollLastEntry().getValue().object), false);
        started--;
    }

    Collection<Move> all() {
        return moves.values();
    }

    void writeQuestion(Move move, Writer out) {
        new MoveMessage(heap.shard(), move.id, move.stage, oldestTo(move.peer(), move.stage)).frame(out, move.peer());
        switch (move.stage) {
            case SAVE -> {
                heap.copyImage(Refs.slot(move.object), out);
                if (copiesHaveIds.getAsBoolean()) out.i64(move.home);
            }
            case SHORTEN -> new MoveMessage.Shortcut(move.home, move.object, move.copy).write(out);
            case UNPIN, DROP, PROVE -> {}
        }
    }

    /**
     * The destination may forget moves below this (R5). Zero says nothing. A SAVE with an id passes over the moves that are saved,
     * since a shard that takes it keeps their copies pinned.
     */
    private long oldestTo(int destination, Move.Stage asked) {
        boolean passesSaved = asked == Move.Stage.SAVE && copiesHaveIds.getAsBoolean();
        for (Move move : moves.values())
            if (move.destination == destination && !(passesSaved && move.isCommitted())) return move.id;
        return 0;
    }

    /** Returns whether the answer is to be logged. A proof counts at once, since it is the destination's log that matters. */
    boolean hear(MoveAckMessage ack) {
        Move move = moves.get(ack.id());
        if (move == null) return false;
        move.isProven |= ack.stage() == Move.Stage.PROVE || ack.stage() == Move.Stage.UNPIN;
        return move.stage == ack.stage();
    }

    void applyAnswer(MoveAckMessage ack) {
        Move move = moves.get(ack.id());
        if (move == null || move.stage != ack.stage()) return;
        // Q3: until now the frozen body held what the absent shard was told of.
        if (collector.boundary().lacksShard(ack.sender())) collector.forgetBoundary();
        move.asked = false;
        move.recipient.answered();
        hasNews = true;
        switch (move.stage) {
            case SAVE -> saved(move, ack.copy());
            case SHORTEN -> move.stage = Move.Stage.UNPIN;
            case UNPIN, DROP -> finish(move);
            case PROVE -> check(false, "T7: a proof is asked for beside a stage");
        }
    }

    /** Step 3. */
    private void saved(Move move, long copy) {
        int slot = Refs.slot(move.object);
        check(heap.contains(move.object) && heap.isFrozen(slot), "T4: an object stays frozen until its copy is saved");
        heap.setFrozen(slot, false);
        if (move.copy != Refs.NULL) collector.barrier().onUnpin(move.copy);
        if (copy == Refs.NULL) {
            failed.add(move.id, MoveOutcome.NO_ROOM);
            finish(move);
            return;
        }
        forwarders.forward(slot, copy);
        move.copy = copy;
        if (heap.isLocal(move.home)) forwarders.shorten(move.home, move.object, copy);
        move.stage = heap.isLocal(move.home) ? Move.Stage.UNPIN : Move.Stage.SHORTEN;
    }

    /**
     * Thaws an object whose copy has not been acknowledged. The destination may have saved one, or may yet, so what the body
     * pointed to stays pinned until it has answered. If that has no room yet, the object stays frozen until it has.
     */
    void callOff(long id) {
        Move move = moves.get(id);
        if (move == null || move.stage != Move.Stage.SAVE) return;
        int slot = Refs.slot(move.object);
        try {
            if (move.copy == Refs.NULL) mutator.withOverdraft(() -> move.copy = copyReferences(slot));
        } catch (RequestFailure full) {
            mutator.rollBack();
            return;
        } finally {
            mutator.finish();
        }
        heap.setFrozen(slot, false);
        collector.barrier().onUnpin(move.object);
        failed.add(id, MoveOutcome.CALLED_OFF);
        move.stage = Move.Stage.DROP;
        move.asked = false;
        hasNews = true;
    }

    /**
     * For a founding. A destination may be of a later time, and answer with a copy that has been freed since. So every object
     * that is still here stays here. Nothing need be pinned for the copies, since no cycle runs until all moves have ended.
     */
    void callOffAll(IntPredicate exists) {
        for (Move move : List.copyOf(moves.values())) {
            if (move.stage == Move.Stage.SAVE) {
                heap.setFrozen(Refs.slot(move.object), false);
                move.stage = Move.Stage.DROP;
            }
            if (move.stage == Move.Stage.SHORTEN && !exists.test(move.peer())) move.stage = Move.Stage.UNPIN;
            if (!exists.test(move.peer())) finish(move);
        }
        hasNews = true;
    }

    private long copyReferences(int slot) {
        int refs = ObjectLayout.refs(heap.header(slot));
        if (refs == 0) return Refs.NULL;
        Writer image = new Writer().i64(ObjectLayout.header(ObjectLayout.BEFORE_IMAGE, refs, 0, 0));
        for (int field = 0; field < refs; field++) image.i64(heap.getRef(slot, field));
        long copy = mutator.create();
        mutator.fill(Refs.slot(copy), image.array(), 0, image.length());
        return copy;
    }

    /** The end of step 4. */
    private void finish(Move move) {
        moves.remove(move.id);
        collector.barrier().onUnpin(move.pin());
    }

    /**
     * The destination may be saving the body at any time until the move ends. Were the object swept meanwhile, that
     * would bring references to freed objects back to life.
     */
    void forEachPin(LongConsumer pin) {
        for (Move move : moves.values()) if (move.pin() != Refs.NULL) pin.accept(move.pin());
        for (Move move : moves.values())
            if (move.stage == Move.Stage.SAVE && move.copy != Refs.NULL) pin.accept(move.copy);
    }

    void write(Writer out) {
        out.i64(started).list(moves.values(), Move::write);
        failed.write(out);
    }

    void read(Reader in) {
        started = in.i64();
        for (Move move : in.list(Move::read)) moves.put(move.id, move);
        failed.read(in);
    }
}
