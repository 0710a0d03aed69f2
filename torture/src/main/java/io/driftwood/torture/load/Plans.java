package io.driftwood.torture.load;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.wire.ObjectLayout;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A plan is a head and three parts that point back to it, each on any shard, and all made in one transaction. All that
 * they hold follows from its number, as does whether they are immutable.
 */
record Plans(RecordingSession session) {
    private static final ReadPath BY_EDGES = ReadPath.edge(0).and(1).and(2);

    /** The chain comes back to the head after one link. */
    private static final ReadPath AS_LIST = ReadPath.each(ReadPath.NONE).andChain(0, 8, ReadPath.NONE);

    private static final int PART_COUNT = 3;

    /** The long field that counts writes to an object of a mutable plan. */
    private static final int WRITES = 0;

    /** In a quarter of plans, one part is too large for the home shard to deliver. */
    static long freshNumber() {
        boolean large = RecordingSession.random().nextInt(4) == 0;
        long number = RecordingSession.freshValue();
        while (large && Payloads.of(number + 1).length <= ObjectLayout.BLANK_BYTES)
            number = RecordingSession.freshValue();
        return number;
    }

    private static boolean isImmutable(long number) {
        return number % 2 == 0;
    }

    /** One of the ways to read a head's parts. */
    static ReadPath anyPath() {
        return withAnyHint(RecordingSession.random().nextBoolean() ? BY_EDGES : AS_LIST);
    }

    /** The hint that all is immutable is often wrong, which must never give a stale answer (I2). */
    static ReadPath withAnyHint(ReadPath path) {
        return RecordingSession.random().nextBoolean() ? path.immutable() : path;
    }

    Ref create(Transaction tx, long number) {
        Ref head = RecordingSession.random().nextBoolean() ? tx.declare() : tx.declare(session.anyShard());
        Ref[] parts = new Ref[PART_COUNT];
        for (int i = 0; i < PART_COUNT; i++)
            parts[i] = tx.create(session.anyShard(), draft(number, i + 1).refs(head));
        return tx.define(head, draft(number, 0).refs(parts));
    }

    private static Draft draft(long number, int index) {
        Draft draft = Draft.of().longs(0).bytes(Payloads.of(number + index));
        return isImmutable(number) ? draft.immutable() : draft;
    }

    /** Takes a head that was read by {@link #anyPath}, and returns the number. */
    static long check(@Nullable View head, long number) {
        View whole = checkObject(head, number, 0);
        for (int i = 0; i < PART_COUNT; i++) {
            View part = checkObject(part(whole, i), number, i + 1);
            if (!Objects.equals(whole.ref(), part.getRef(0)))
                throw new WrongValueException(part + " is not of plan " + number);
        }
        if (!whole.hasFollowed(0)) {
            List<View> chain = whole.followChain(0);
            if (chain.size() != 1) throw new WrongValueException("the chain of plan " + number + " is " + chain);
            checkObject(chain.getFirst(), number, 1);
        }
        return number;
    }

    private static @Nullable View part(View head, int index) {
        return head.hasFollowed(index) ? head.follow(index) : head.followEach().get(index);
    }

    private static View checkObject(@Nullable View object, long number, int index) {
        boolean isWhole = object != null
                && object.refCount() == (index == 0 ? PART_COUNT : 1)
                && object.longCount() == 1
                && object.bytesCount() == 1
                && Payloads.check(object.getBytes(0)) == number + index
                && object.isImmutable() == isImmutable(number)
                && (!object.isImmutable() || object.getLong(WRITES) == 0);
        if (!isWhole) throw new WrongValueException("half a plan: object " + index + " of " + number + " is " + object);
        return Objects.requireNonNull(object);
    }

    View read(Scope scope, Ref head, long number) {
        return session.call(
                        session.begin(LoadNames.TRANSACTION, "read", head.toString()),
                        View.class,
                        () -> scope.read(head, anyPath()),
                        view -> check(view, number))
                .orElseThrow();
    }

    /** At the end of an edge a shard may show its copy of an immutable object (X15), which would hide that the object had been freed. */
    void readOriginal(Scope scope, View head) {
        if (!head.isImmutable()) return;
        int index = RecordingSession.random().nextInt(PART_COUNT + 1);
        Ref object = index == 0 ? head.ref() : Objects.requireNonNull(head.getRef(index - 1));
        long number = Payloads.check(head.getBytes(0));
        session.number(
                session.begin(LoadNames.TRANSACTION, "read", object.toString()),
                () -> checkObject(scope.read(object), number, index).getLong(WRITES));
    }

    /** For its maker alone. A write to a mutable part must not be hidden by the copy in an outbox, or undone by it (X2, X4). */
    void use(Scope scope, Ref head, long number) {
        View plan = read(scope, head, number);
        if (plan.isImmutable()) return;
        int index = RecordingSession.random().nextInt(PART_COUNT);
        Ref part = Objects.requireNonNull(plan.getRef(index));
        session.number(
                session.begin(LoadNames.TRANSACTION, "add", part.toString()), () -> scope.getAndAdd(part, WRITES, 1));
        session.number(session.begin(LoadNames.TRANSACTION, "read", part.toString()), () -> {
            long writes = Objects.requireNonNull(part(scope.read(head, anyPath()), index))
                    .getLong(WRITES);
            if (writes != 1) throw new WrongValueException("after one write, " + part + " has had " + writes);
            return writes;
        });
    }

    static Ref anyObject(View head) {
        int index = RecordingSession.random().nextInt(PART_COUNT + 1);
        return index == PART_COUNT ? head.ref() : Objects.requireNonNull(head.getRef(index));
    }

    /** Never back home, where it would look as if it had never left, and the census would miscount. */
    void migrate(Scope scope, Ref object) {
        List<Integer> away = session.shards().stream()
                .filter(shard -> shard != object.homeShard())
                .toList();
        if (away.isEmpty()) return;
        Place place = Place.onShard(RecordingSession.any(away));
        session.run(
                session.begin(LoadNames.TRANSACTION, "migrate", object.toString()), () -> scope.migrate(object, place));
    }
}
