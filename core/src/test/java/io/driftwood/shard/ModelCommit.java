package io.driftwood.shard;

import static io.driftwood.shard.ShardModel.require;

import io.driftwood.shard.ModelLock.Mode;
import io.driftwood.shard.ModelTransactions.Change;
import io.driftwood.shard.ModelTransactions.KeyChange;
import io.driftwood.shard.ModelTransactions.Prepared;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RefWord;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.SizeClasses;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/**
 * What one request that is not a batch means. Its guards and edits run as a batch's would, one after another, on a copy of
 * the state that has no limit. What they have made of each object there is then the commit's change to it.
 */
final class ModelCommit {
    static final Set<Op> GUARDS = EnumSet.of(
            Op.EXPECT_REF,
            Op.EXPECT_LONG,
            Op.EXPECT_WITHIN,
            Op.EXPECT_BYTES,
            Op.EXPECT_IMAGE,
            Op.EXPECT_TYPE,
            Op.EXPECT_ENTRY,
            Op.EXPECT_ROOT,
            Op.EXPECT_DELEGATED,
            Op.EXPECT_LEASE);
    static final Set<Op> EDITS = EnumSet.of(
            Op.SET_REF,
            Op.SET_LONG,
            Op.SET_BYTES,
            Op.SET_IMAGE,
            Op.SET_ENTRY,
            Op.APPEND_REF,
            Op.GROW,
            Op.ADD_WITHIN,
            Op.SEND,
            Op.ACKNOWLEDGE,
            Op.SET_ROOT);

    private final ShardModel model;
    private final ModelState state;
    private final Reader in;
    private final List<ModelLock> locks = new ArrayList<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<KeyChange> keyChanges = new ArrayList<>();
    private final List<Long> pins = new ArrayList<>();
    private final List<Long> sparePins = new ArrayList<>();
    private final TreeMap<String, Long> roots = new TreeMap<>();
    private final TreeMap<Long, ModelObject> puts = new TreeMap<>();
    private boolean prepares;
    private long keyBytes;

    // Of the object that is being edited.
    private long object;
    private boolean isWritten;
    private boolean isReshaped;
    private boolean endsWithIdleGrow;
    private boolean isExclusive;
    private final List<KeyChange> keys = new ArrayList<>();
    private int highestLong;
    private final List<Long> stored = new ArrayList<>();
    private final List<ModelLock> adds = new ArrayList<>();

    ModelCommit(ShardModel model, Reader in) {
        this.model = model;
        this.state = model.state;
        this.in = in;
    }

    void run(RequestKind kind, Writer out) {
        switch (kind) {
            case COMMIT -> state.transactions.end(changes(() -> {}), true);
            case LIKELY_LOSER -> {
                in.bool();
                guards();
                require(false, Outcome.BUSY);
            }
            case PREPARE -> prepare(in.i64());
            case DECIDE -> decide(in.i64());
            case ABORT -> {
                state.transactions.decide(in.i64(), false);
                require(!in.hasMore());
            }
            case LEASE_REFS -> lease(in.u8(), in.u16(), in.u16(), out);
            case DELEGATE_ROOT -> state.delegations.delegate(state, model.rootName(), in.i64(), last(in.i64()), out);
            case BEGIN_RECALL -> state.delegations.beginRecall(state, model.rootName(), last(in.u16()), out);
            case NOTE_RECALLS -> out.bool(state.delegations.note(in.i64(), last(in.longs())));
            case END_RECALL -> state.delegations.endRecall(model.rootName(), last(in.i64()));
            case BEHIND -> require(false);
        }
    }

    private <T> T last(T operand) {
        require(!in.hasMore());
        return operand;
    }

    private void lease(int sizeClass, int least, int most, Writer out) {
        require(!in.hasMore() && SizeClasses.isValid(sizeClass) && least <= most && most <= 4096);
        long each = 8L + (sizeClass == SizeClasses.UNSIZED ? 512 : SizeClasses.cellBytes(sizeClass));
        requireRoom(least * each);
        long spare = Math.min(state.roomBytes(), state.limitBytes / 16 - state.blankBytes());
        for (int left = Math.clamp(spare / each, least, most); left > 0; ) {
            RefWord word = state.lease(sizeClass, Math.min(left, 64));
            word.write(out);
            left -= word.count();
            model.workBytes += 32L * word.count();
        }
    }

    private void requireRoom(long bytes) {
        if (bytes > 0 && bytes > state.roomBytes()) throw new RequestFailure(Outcome.HEAP_FULL, state.limitBytes);
    }

    private static void requirePeer(int shard) {
        require(shard != Rig.SHARD);
        require(shard == Rig.OTHER_SHARD, Outcome.BUSY);
    }

    private void prepare(long transaction) {
        requirePeer(in.u16());
        in.u16();
        prepares = true;
        TreeMap<Long, Prepared> prepared = state.transactions.prepared;
        prepared.put(transaction, changes(() -> require(!prepared.containsKey(transaction))));
    }

    private void decide(long transaction) {
        Reader participants = new Reader().slice(in, 2 * in.u16());
        boolean hasOne = participants.hasMore();
        for (int i = 0; participants.hasMore(); i++) {
            requirePeer(participants.u16());
            require(i == 0);
        }
        Runnable lastCheck = () -> {
            require(transaction > 0, Outcome.ABORTED);
            require(!hasOne || state.committed.add(transaction));
        };
        state.transactions.end(changes(lastCheck), true);
    }

    /** @param lastCheck comes before any cell is made, since a request that is refused must use up no references */
    private Prepared changes(Runnable lastCheck) {
        model.ignoresClaims = in.bool();
        guards();
        model.state = state.copy();
        model.state.isUnlimited = true;
        edits();
        model.state = state;
        while (in.hasMore()) put(in.i64(), ModelObject.read(in));
        List<Long> messages = locks.stream()
                .filter(lock -> lock.mode() == Mode.SEND)
                .map(ModelLock::detail)
                .toList();
        require(puts.keySet().containsAll(messages) && Set.copyOf(messages).size() == messages.size());

        long editBytes = Math.max(
                0,
                keyBytes
                        + changes.stream()
                                .mapToLong(change -> state.growth(change.object(), change.after()))
                                .sum());
        long putBytes = puts.entrySet().stream()
                .mapToLong(put -> Math.max(0, state.growth(put.getKey(), put.getValue())))
                .sum();
        requireRoom(editBytes + putBytes + 520L * messages.size());
        lastCheck.run();

        puts.forEach(state::force);
        locks.replaceAll(
                lock -> lock.mode() == Mode.SEND ? state.channels.makeCell(lock.object(), lock.detail()) : lock);
        for (ModelLock lock : locks)
            if (lock.mode() == Mode.SEND || lock.mode() == Mode.ACKNOWLEDGE)
                pins.addAll(List.of(lock.object(), lock.detail()));
        state.roots.putAll(roots);
        state.roots.values().removeIf(ref -> ref == Refs.NULL);
        return new Prepared(locks, changes, keyChanges, pins, sparePins, editBytes);
    }

    /** The operands that come next, to be read a second time. */
    private Reader ahead() {
        return new Reader().wrap(in.array(), in.position(), in.remaining());
    }

    private void guards() {
        TreeMap<Long, Set<ModelLock>> byObject = new TreeMap<>();
        List<ModelLock> parts = new ArrayList<>();
        while (in.hasMore() && GUARDS.contains(Op.read(ahead()))) {
            Op op = Op.read(in);
            Reader operands = ahead();
            model.perform(op, false);
            if (op == Op.EXPECT_LEASE || op == Op.EXPECT_TYPE || op == Op.EXPECT_DELEGATED || !prepares) continue;
            long read = op == Op.EXPECT_ROOT ? Refs.claimOnRoot(operands.bytes()) : operands.i64();
            if (op == Op.EXPECT_ENTRY || (op == Op.EXPECT_LONG && ModelTable.isTable(state.get(read)))) {
                parts.add(
                        op == Op.EXPECT_LONG
                                ? new ModelLock(Mode.READ_TAG, read, 0)
                                : ModelLock.onKey(Mode.READ_KEY, read, operands.bytes()));
                continue;
            }
            byObject.computeIfAbsent(read, _ -> new LinkedHashSet<>())
                    .add(
                            switch (op) {
                                case EXPECT_LONG -> new ModelLock(Mode.READ, read, operands.i32());
                                case EXPECT_IMAGE -> new ModelLock(Mode.READ, read, ModelLock.ALL_LONGS);
                                case EXPECT_WITHIN ->
                                    new ModelLock(Mode.ADD, read, operands.i32(), 0, operands.i64(), operands.i64());
                                default -> new ModelLock(Mode.READ, read, ModelLock.NO_LONG);
                            });
        }
        byObject.forEach((read, each) -> {
            require(Refs.isName(read) || state.get(read).type() != ObjectLayout.CHANNEL);
            require(!state.isFrozen(read), Outcome.FROZEN);
            ModelLock whole = new ModelLock(Mode.READ, read, ModelLock.ALL_LONGS);
            for (ModelLock lock : each.size() > 4 || each.contains(whole) ? Set.of(whole) : each) {
                model.requireFreeFor(read, useOf(lock));
                locks.add(lock);
            }
        });
        for (ModelLock part : parts) {
            require(!state.isFrozen(part.object()), Outcome.FROZEN);
            model.requireFreeFor(
                    part.object(),
                    part.mode() == Mode.READ_TAG ? ClaimedUse.READ_NO_LONG : ClaimedUse.readOfKey((int) part.detail()));
        }
        locks.addAll(parts);
    }

    private static ClaimedUse useOf(ModelLock lock) {
        int field = (int) lock.detail();
        if (lock.mode() == Mode.ADD) return ClaimedUse.addTo(field);
        if (field == ModelLock.NO_LONG) return ClaimedUse.READ_NO_LONG;
        return field == ModelLock.ALL_LONGS ? ClaimedUse.READ : ClaimedUse.readOf(field);
    }

    private void edits() {
        while (in.hasMore()) {
            Op op = Op.read(in);
            require(op == Op.PUTS || EDITS.contains(op));
            require(op != Op.SET_ROOT || !prepares);
            if (op != Op.PUTS && op != Op.SET_ROOT) turnTo(ahead().i64());
            switch (op) {
                case PUTS -> {}
                case SET_ROOT -> roots.put(model.rootName(), model.value(in.i64()));
                case SEND -> send(in.i64());
                case ACKNOWLEDGE -> acknowledge(in.i64(), in.i64(), in.i32());
                default -> edit(op, ahead());
            }
            model.completed.add(op);
            if (op == Op.PUTS) break;
        }
        endObject();
        roots.forEach((name, ref) -> {
            if (ref.equals(state.roots.getOrDefault(name, Refs.NULL))) return;
            state.transactions.requireUnread(ShardModel.keyOf(name));
            state.delegations.checkRecalled(name);
        });
    }

    private void turnTo(long target) {
        if (target == object) return;
        require(object == Refs.NULL || target > object);
        endObject();
        object = target;
    }

    /** A prepare that changes only keys of a table locks only those. */
    private void keepByKey() {
        ModelObject after = model.state.get(object);
        keyBytes += Math.max(
                state.growth(object, after), after.bytes() - state.get(object).bytes());
        for (KeyChange each : keys) {
            locks.add(ModelLock.onKey(each.inserts() ? Mode.INSERT_KEY : Mode.WRITE_KEY, object, each.key()));
            if (each.value() != Refs.NULL) pins.add(each.value());
        }
        keyChanges.addAll(keys);
        isWritten = false;
        isReshaped = false;
    }

    private void endObject() {
        if (endsWithIdleGrow) model.writable(object);
        isWritten |= endsWithIdleGrow;
        isExclusive |= endsWithIdleGrow;
        endsWithIdleGrow = false;
        if (prepares && !keys.isEmpty()) {
            if (isExclusive || !adds.isEmpty()) model.writable(object);
            else keepByKey();
        }
        keys.clear();
        isExclusive = false;
        if (isReshaped && prepares) state.transactions.requireNoAdds(object, ModelLock.ALL_LONGS);
        if (isWritten) {
            ModelObject after = model.state.get(object);
            changes.add(new Change(object, state.get(object), after));
            locks.removeIf(lock -> lock.mode() == Mode.ADD && lock.object() == object);
            locks.add(new ModelLock(Mode.WRITE, object, 0));
            List<Long> kept = isReshaped ? state.get(object).refs() : List.of();
            for (long ref : isReshaped ? after.refs() : stored)
                if (ref != Refs.NULL) (kept.contains(ref) ? sparePins : pins).add(ref);
        } else {
            locks.addAll(adds);
        }
        isWritten = false;
        isReshaped = false;
        highestLong = -1;
        stored.clear();
        adds.clear();
    }

    private void edit(Op op, Reader operands) {
        operands.i64();
        endsWithIdleGrow = op == Op.GROW && skipsIdleGrow(operands);
        if (endsWithIdleGrow) return;
        ModelObject before = model.state.get(
                switch (op) {
                    case ADD_WITHIN -> model.addable(object);
                    case SET_ENTRY -> model.writableByKey(object);
                    default -> model.writable(object);
                });
        isExclusive |= op != Op.ADD_WITHIN && op != Op.SET_ENTRY;
        boolean readsLong = op == Op.ADD_WITHIN || op == Op.APPEND_REF;
        int field = readsLong || op == Op.SET_LONG ? operands.i32() : -1;
        if (op == Op.ADD_WITHIN && field >= 0 && field < before.longs().size())
            model.requireFreeFor(object, ClaimedUse.addTo(field));
        // Only adds to ascending fields share their object.
        if (readsLong && field >= 0 && field <= highestLong) {
            model.writable(object);
            isReshaped = true;
            isExclusive = true;
        }
        highestLong = Math.max(highestLong, field);
        model.perform(op, false);
        if (op == Op.ADD_WITHIN)
            adds.add(new ModelLock(Mode.ADD, object, field, operands.i64(), operands.i64(), operands.i64()));
        if (op == Op.SET_REF || op == Op.SET_ENTRY || op == Op.APPEND_REF)
            stored.add(Bytes.i64(in.array(), in.position() - 8));
        if (op == Op.SET_ENTRY)
            keys.add(new KeyChange(
                    object,
                    operands.bytes(),
                    stored.getLast(),
                    model.state.get(object).bytes() > before.bytes()));
        isReshaped |= op == Op.SET_BYTES
                || op == Op.SET_IMAGE
                || model.state.get(object).bytes() != before.bytes();
        isWritten |= op != Op.ADD_WITHIN || isReshaped;
    }

    /** One that changes nothing shares its object, if an add follows. */
    private boolean skipsIdleGrow(Reader operands) {
        ModelObject now = model.state.get(model.addable(object));
        Reader counts = new Reader().wrap(operands.array(), operands.position(), operands.remaining());
        for (int most : new int[] {ObjectLayout.MAX_REFS, ObjectLayout.MAX_LONGS, ObjectLayout.MAX_BLOBS})
            require(counts.i32() <= most);
        for (List<?> fields : List.of(now.refs(), now.longs(), now.blobs())) {
            int wanted = operands.i32();
            if (wanted > fields.size()) return false;
        }
        in.skip(operands.position() - in.position());
        return true;
    }

    /** Until its cell is made, a send's lock names the message. */
    private void send(long channel) {
        if (prepares) model.requireUnawaited(channel);
        model.checkSettled(model.channel(channel));
        state.channels.checkSend(
                channel,
                locks.stream()
                        .filter(lock -> lock.mode() == Mode.SEND && lock.object() == channel)
                        .count());
        locks.add(new ModelLock(Mode.SEND, channel, in.i64()));
    }

    private void acknowledge(long channel, long cell, int attempt) {
        ModelLock lock = model.checkAcknowledgement(channel, cell, attempt);
        require(!locks.contains(lock), Outcome.LEASE_ENDED);
        locks.add(lock);
    }

    private void put(long blank, ModelObject given) {
        require(given.type() <= ObjectLayout.MAX_USER_TYPE);
        if (Refs.shard(blank) == Rig.SHARD) {
            require(puts.isEmpty() || blank > puts.lastKey());
            require(state.get(model.value(blank)).type() == ObjectLayout.BLANK);
            puts.put(blank, given);
        } else {
            require(!prepares);
            requirePeer(Refs.shard(blank));
            require(given.bytes() <= ObjectLayout.BLANK_BYTES);
            state.posted.add(blank);
            for (long ref : given.refs()) if (ref != Refs.NULL) state.posted.add(ref);
        }
        for (long ref : given.refs()) model.value(ref);
    }
}
