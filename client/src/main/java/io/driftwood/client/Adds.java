package io.driftwood.client;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.Access.Add;
import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * X10: the client's part in a transaction's adds.
 *
 * <ol>
 *   <li>An add is kept with the other writes, and reads nothing.
 *   <li>When the body has returned, the adds to each field are folded into one, whose bounds hold just when all of theirs do. One that
 *       follows a write of its field has a sum that is known, so it is judged here, and becomes a write.
 *   <li>The shard judges the rest. A participant keeps them in escrow, so adders don't exclude each other.
 *   <li>A refusal tells the caller something about the field, as a read would. So it counts only if the field is still out of bounds
 *       at an instant when the attempt's readings hold too (X8). Otherwise the body runs again.
 * </ol>
 */
final class Adds {
    private Adds() {}

    static Add checked(long object, int field, long delta, long least, long most) {
        if (least > most)
            throw new BadArgumentException("an add's lower bound, " + least + ", is above its upper bound, " + most);
        return new Add(object, field, delta, least, most);
    }

    static long sum(long value, Add add) {
        BoundedAdd bounded = bounded(add);
        if (bounded.isTooLowFrom(value) || bounded.isTooHighFrom(value)) throw refusal(add, value);
        return value + add.delta();
    }

    private static BoundedAdd bounded(Add add) {
        return new BoundedAdd(add.delta(), add.least(), add.most());
    }

    /** Step 2. Each object's adds come out in ascending order of field, which lets a participant share the object. */
    static List<Access> fold(List<Access> writes) {
        if (!needsFolding(writes)) return writes;
        List<Access> folded = new ArrayList<>(writes.size());
        Map<Long, OfObject> objects = new LinkedHashMap<>();
        for (Access write : writes)
            objects.computeIfAbsent(write.object(), id -> new OfObject()).take(write, folded);
        for (OfObject object : objects.values()) object.flush(folded);
        return judgedBeforeAppends(folded);
    }

    private record Counter(long object, int field) {}

    /**
     * An append adds one to its counter, and no add can be folded across it. So an add of nothing goes before them all, whose bounds hold
     * just when all of theirs do. A refusal is then always of a field's first add, and names the value that is stored.
     */
    private static List<Access> judgedBeforeAppends(List<Access> writes) {
        Map<Counter, List<Access>> steps = new HashMap<>();
        for (Access write : writes) {
            Add step = asAdd(write);
            if (step != null)
                steps.computeIfAbsent(new Counter(step.object(), step.field()), none -> new ArrayList<>())
                        .add(write);
        }
        List<Access> all = new ArrayList<>(writes.size());
        for (Access write : writes) {
            Add step = asAdd(write);
            List<Access> run = step == null ? null : steps.remove(new Counter(step.object(), step.field()));
            while (run != null && run.size() > 1 && run.get(run.size() - 1) instanceof Access.Append)
                run.remove(run.size() - 1);
            if (run != null && run.size() > 1) {
                Add whole = run.stream()
                        .map(each -> requireNonNull(asAdd(each)))
                        .reduce(Adds::merge)
                        .orElseThrow();
                all.add(merge(
                        whole, new Add(whole.object(), whole.field(), -whole.delta(), Long.MIN_VALUE, Long.MAX_VALUE)));
            }
            all.add(write);
        }
        return all;
    }

    private static @Nullable Add asAdd(Access write) {
        if (write instanceof Access.Append append)
            return new Add(append.object(), append.counter(), 1, Long.MIN_VALUE, Long.MAX_VALUE);
        return write instanceof Add add ? add : null;
    }

    /** Most transactions make a few writes, and add once to each object that they add to at all. */
    private static boolean needsFolding(List<Access> writes) {
        if (writes.size() > 16) return true;
        for (int i = 1; i < writes.size(); i++) {
            if (!(writes.get(i) instanceof Add add)) continue;
            for (int earlier = 0; earlier < i; earlier++)
                if (writes.get(earlier).object() == add.object()) return true;
        }
        return false;
    }

    private static final class OfObject {
        private final SortedMap<Integer, Add> adds = new TreeMap<>();

        /** The longs that the transaction has written so far. */
        private final Map<Integer, Long> known = new HashMap<>();

        /** Once it has replaced all the fields, any other long is one that has been grown since, and is 0. */
        private boolean isReplaced;

        void take(Access write, List<Access> folded) {
            if (write instanceof Add add) {
                if (isReplaced || known.containsKey(add.field()))
                    take(
                            new Access.SetLong(
                                    add.object(), add.field(), sum(known.getOrDefault(add.field(), 0L), add)),
                            folded);
                else adds.merge(add.field(), add, Adds::merge);
                return;
            }
            // An add that is overwritten must still keep its bounds.
            if (write instanceof Access.SetLong set) {
                Add overwritten = adds.remove(set.field());
                if (overwritten != null) folded.add(overwritten);
                known.put(set.field(), set.value());
            } else if (write instanceof Access.Append append) {
                flush(folded);
                if (isReplaced || known.containsKey(append.counter())) known.merge(append.counter(), 1L, Long::sum);
            } else if (write instanceof Access.SetImage set) {
                flush(folded);
                replace(set.image());
            }
            folded.add(write);
        }

        private void replace(byte[] image) {
            isReplaced = true;
            known.clear();
            long header = Bytes.i64(image, 0);
            for (int field = 0; field < ObjectLayout.longs(header); field++)
                known.put(field, Bytes.i64(image, ObjectLayout.longOffset(header, field)));
        }

        void flush(List<Access> folded) {
            folded.addAll(adds.values());
            adds.clear();
        }
    }

    /** The first's bounds move by the second's delta. */
    private static Add merge(Add first, Add second) {
        BoundedAdd shift = new BoundedAdd(second.delta(), Long.MIN_VALUE, Long.MAX_VALUE);
        BoundedAdd then = bounded(second);
        if (then.isTooLowFrom(first.most())) throw refusal(second, first.most());
        if (then.isTooHighFrom(first.least())) throw refusal(second, first.least());
        if (shift.isTooLowFrom(first.delta()) || shift.isTooHighFrom(first.delta()))
            throw new BadArgumentException("a transaction's adds to one field come to more than a long can hold");
        return new Add(
                first.object(),
                first.field(),
                first.delta() + second.delta(),
                then.isTooLowFrom(first.least()) ? second.least() : first.least() + second.delta(),
                then.isTooHighFrom(first.most()) ? second.most() : first.most() + second.delta());
    }

    /** The one of a commit's folded adds that a shard has refused. */
    static @Nullable Add refused(List<Access> writes, Obstacle.Bounds bounds) {
        for (Access write : writes)
            if (write instanceof Add add && add.object() == bounds.object() && add.field() == bounds.field())
                return add;
        return null;
    }

    /** Step 4: all the values from which the add fails on the same side as it does from this one. */
    static Access stillRefused(Add add, long value) {
        BoundedAdd bounded = bounded(add);
        long least = Long.MIN_VALUE;
        long most = Long.MAX_VALUE;
        // If some value passes on that side, the first that does fits in a long, so these don't wrap.
        if (bounded.isTooLowFrom(value)) {
            if (!bounded.isTooLowFrom(most)) most = add.least() - add.delta() - 1;
        } else if (!bounded.isTooHighFrom(least)) {
            least = add.most() - add.delta() + 1;
        }
        return new Access.ExpectWithin(add.object(), add.field(), least, most);
    }

    static OutOfBoundsException refusal(Add add, long value) {
        String side = bounded(add).isTooLowFrom(value) ? "below " + add.least() : "above " + add.most();
        return new OutOfBoundsException(
                new Obstacle.Bounds(add.object(), add.field(), value),
                "adding " + add.delta() + " would take it " + side);
    }
}
