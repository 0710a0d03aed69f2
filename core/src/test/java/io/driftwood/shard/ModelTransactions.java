package io.driftwood.shard;

import io.driftwood.shard.ModelLock.Mode;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.TransactionId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The {@link ShardModel}'s prepared transactions. It judges an add by trying every way in which the pending ones could end. */
final class ModelTransactions {
    private final ModelState state;

    /** By the number of the transaction. */
    final TreeMap<Long, Prepared> prepared = new TreeMap<>();

    /** @param sparePins those of a new image that its object has already, which a shard may leave out */
    record Prepared(
            List<ModelLock> locks,
            List<Change> changes,
            List<KeyChange> keyChanges,
            List<Long> pins,
            List<Long> sparePins,
            long reservedBytes) {}

    record KeyChange(long table, byte[] key, long value, boolean inserts) {}

    record Change(long object, ModelObject before, ModelObject after) {
        /** What others have added since the prepare is kept. */
        ModelObject appliedTo(ModelObject now) {
            ModelObject result = after;
            for (int field = 0; field < before.longs().size(); field++) {
                long added = now.longs().get(field) - before.longs().get(field);
                if (added != 0) result = result.withLong(field, after.longs().get(field) + added);
            }
            return result;
        }
    }

    ModelTransactions(ModelState state) {
        this.state = state;
    }

    Stream<ModelLock> locks() {
        return prepared.values().stream().flatMap(each -> each.locks.stream());
    }

    long reservedBytes() {
        return prepared.values().stream().mapToLong(Prepared::reservedBytes).sum();
    }

    void requireNoWriter(long ref) {
        requireNone(ref, ModelLock::isExclusive);
    }

    void requireNoKeyWriters(long ref) {
        requireNone(ref, ModelLock::writesKey);
    }

    void requireNoKeyUsers(long ref) {
        requireNone(ref, ModelLock::isOnPartOfTable);
    }

    void requireKeyFree(long ref, byte[] key, boolean toWrite) {
        requireNone(ref, lock -> lock.isOn(key) && (toWrite || lock.writesKey()));
    }

    void requireUnread(long ref) {
        requireNone(ref, lock -> lock.mode() == Mode.READ);
    }

    void requireNoAdds(long ref, int field) {
        requireNone(ref, lock -> lock.mode() == Mode.ADD && (field == ModelLock.ALL_LONGS || lock.detail() == field));
    }

    private void requireNone(long ref, Predicate<ModelLock> isInTheWay) {
        OptionalLong rank = prepared.entrySet().stream()
                .filter(holder ->
                        holder.getValue().locks.stream().anyMatch(isInTheWay.and(lock -> lock.object() == ref)))
                .mapToLong(holder -> new TransactionId(1, holder.getKey()).rank())
                .max();
        if (rank.isPresent()) throw new RequestFailure(Outcome.LOCKED, rank.getAsLong(), ref);
    }

    void admit(ModelLock add, long value) {
        long ref = add.object();
        for (long field : new long[] {ModelLock.ALL_LONGS, add.detail()})
            requireNone(ref, lock -> lock.mode() == Mode.READ && lock.detail() == field);
        requireNoKeyUsers(ref);
        if (!isWithinBounds(add, value)) throw new RequestFailure(Outcome.OUT_OF_BOUNDS, ref, add.detail(), value);
    }

    boolean isWithinBounds(ModelLock add, long value) {
        long ref = add.object();
        List<ModelLock> pending = locks().filter(
                        lock -> lock.mode() == Mode.ADD && lock.object() == ref && lock.detail() == add.detail())
                .toList();
        boolean isAlwaysLow = true;
        boolean isAlwaysHigh = true;
        boolean isAlwaysSafe = true;
        for (int chosen = 0; chosen < 1 << pending.size(); chosen++) {
            List<ModelLock> committed = new ArrayList<>(List.of(add));
            for (int i = 0; i < pending.size(); i++) if (((chosen >> i) & 1) != 0) committed.add(pending.get(i));
            BigInteger sum = committed.stream()
                    .map(lock -> BigInteger.valueOf(lock.delta()))
                    .reduce(BigInteger.valueOf(value), BigInteger::add);
            isAlwaysLow &= add.misses(sum, -1);
            isAlwaysHigh &= add.misses(sum, 1);
            // Any of them may be the last of these in the serial order.
            isAlwaysSafe &= committed.stream().noneMatch(last -> last.misses(sum, -1) || last.misses(sum, 1));
        }
        if (isAlwaysLow || isAlwaysHigh) return false;
        if (!isAlwaysSafe) requireNoAdds(ref, (int) add.detail());
        return true;
    }

    void decide(long transaction, boolean commits) {
        Prepared ended = prepared.remove(transaction);
        if (ended != null) end(ended, commits);
    }

    void end(Prepared ended, boolean commits) {
        for (ModelLock lock : ended.locks) {
            if (lock.mode() == Mode.SEND || lock.mode() == Mode.ACKNOWLEDGE) state.channels.decide(lock, commits);
            if (!commits || lock.delta() == 0 || !state.objects.containsKey(lock.object())) continue;
            ModelObject now = state.get(lock.object());
            int field = (int) lock.detail();
            state.force(lock.object(), now.withLong(field, now.longs().get(field) + lock.delta()));
        }
        for (KeyChange change : ended.keyChanges) {
            if (!commits || !state.objects.containsKey(change.table)) continue;
            ModelTable table = ModelTable.of(state.get(change.table), change.key);
            if (change.inserts || table.entry() >= 0) state.force(change.table, table.with(change.value));
        }
        for (Change change : ended.changes)
            if (commits && state.objects.containsKey(change.object))
                state.force(change.object, change.appliedTo(state.get(change.object)));
    }
}
