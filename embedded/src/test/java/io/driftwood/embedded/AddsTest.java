package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.OutOfBoundsException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What {@link Transaction#add} means. The simulator's HotObjectTest has adders that meet. */
@WithDriftwood
class AddsTest {
    private static final long MIN = Long.MIN_VALUE;
    private static final long MAX = Long.MAX_VALUE;

    @HeapName("Barge")
    record OlderBarge(String name) {}

    @HeapName("Barge")
    record Barge(String name, long booked, Long boxed) {
        static final Field<Barge, Long> BOOKED = Field.of(Barge::booked);
        static final Field<Barge, Long> BOXED = Field.of(Barge::boxed);
    }

    /** Each transaction is a few sets and adds, often near the ends of a long, and is judged one step at a time in exact arithmetic. */
    @Test
    void addsAndSetsTakeEffectInOrderOrNotAtAll(Driftwood heap) {
        Random random = new Random(1);
        try (Scope scope = heap.scope()) {
            for (long base : new long[] {0, MIN + 9, MAX - 9}) {
                long[] stored = {base, base};
                Ref object = scope.allocate(Draft.of().longs(stored));
                for (int round = 0; round < 150; round++) stored = tryRandomSteps(scope, object, stored, base, random);
            }
        }
    }

    private static long[] tryRandomSteps(Scope scope, Ref object, long[] stored, long base, Random random) {
        long[] model = stored.clone();
        List<Consumer<Transaction>> steps = new ArrayList<>();
        boolean fits = true;
        for (int left = 1 + random.nextInt(4); left > 0; left--) {
            int field = random.nextInt(2);
            long delta = random.nextInt(-9, 10);
            long least = random.nextBoolean() ? MIN : base - random.nextInt(10);
            long most = random.nextBoolean() ? MAX : base + random.nextInt(10);
            int kind = random.nextInt(8);
            if (kind == 0) {
                steps.add(tx -> tx.setLong(object, field, base + delta));
                model[field] = base + delta;
            } else if (kind == 1) {
                steps.add(tx -> tx.setFields(object, Draft.of().longs(base, base + delta)));
                model = new long[] {base, base + delta};
            } else {
                steps.add(tx -> tx.add(object, field, delta, least, most));
                BigInteger sum = BigInteger.valueOf(model[field]).add(BigInteger.valueOf(delta));
                model[field] += delta;
                fits &= sum.bitLength() < Long.SIZE && model[field] >= least && model[field] <= most;
            }
        }
        Runnable all = () -> scope.transact(tx -> {
            steps.forEach(step -> step.accept(tx));
            return true;
        });
        if (fits) all.run();
        else
            assertEquals(
                    object.id(),
                    assertThrows(OutOfBoundsException.class, all::run).objectId());
        long[] expected = fits ? model : stored;
        assertEquals(List.of(expected[0], expected[1]), List.of(scope.getLong(object, 0), scope.getLong(object, 1)));
        return expected;
    }

    @Test
    void aTransactionReadsItsOwnAdds(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref old = scope.allocate(Draft.of().longs(1, 10));
            List<Long> seen = scope.transact(tx -> {
                Ref made = tx.create(Draft.of().longs(5));
                tx.add(made, 0, 2, 0, 7);
                tx.add(old, 0, 1);
                tx.add(old, 1, 3);
                return List.of(
                        tx.getLong(made, 0), tx.getLong(old, 1), tx.read(old).getLong(0));
            });
            assertEquals(List.of(7L, 13L, 2L), seen);
            assertEquals(13, scope.getLong(old, 1));
        }
    }

    @Test
    void anOlderRecordGainsTheFieldOnlyIfTheAddCommits(Driftwood heap) {
        try (TypedScope older = Schema.declare(heap, OlderBarge.class).scope();
                TypedScope scope = Schema.declare(heap, Barge.class).scope()) {
            var barge = Handle.of(
                    Barge.class,
                    older.allocate(OlderBarge.class, new OlderBarge("Ada")).ref());
            assertThrows(OutOfBoundsException.class, () -> scope.update(tx -> tx.add(barge, Barge.BOOKED, 9, 0, 8)));
            assertEquals(0L, (long) scope.transact(tx -> tx.get(barge, Barge.BOOKED)));
            assertEquals(0, scope.raw().read(barge.ref()).longCount());
            scope.update(tx -> tx.add(barge, Barge.BOOKED, 8, 0, 8));
            assertEquals(8, scope.get(barge).booked());

            assertThrows(DeclarationException.class, () -> scope.update(tx -> tx.add(barge, Barge.BOXED, 1)));
            var notABarge =
                    Handle.of(Barge.class, scope.raw().allocate(Draft.of().longs(0)));
            assertThrows(WrongTypeException.class, () -> scope.update(tx -> tx.add(notABarge, Barge.BOOKED, 1)));
        }
    }

    @Test
    void anAddThatMakesNoSenseIsRefused(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            Ref one = scope.allocate(Draft.of().longs(0));
            Ref frozen = scope.allocate(Draft.of().longs(0).immutable());
            List<Consumer<Transaction>> mistakes = List.of(
                    tx -> tx.add(one, 1, 1),
                    tx -> tx.add(one, -1, 1),
                    tx -> tx.add(one, 0, 1, 2, 1),
                    tx -> tx.add(frozen, 0, 1));
            for (Consumer<Transaction> mistake : mistakes)
                assertThrows(
                        BadArgumentException.class,
                        () -> scope.transact(tx -> {
                            tx.add(one, 0, 1);
                            mistake.accept(tx);
                            return true;
                        }));
            assertEquals(0, scope.getLong(one, 0));
        }
    }
}
