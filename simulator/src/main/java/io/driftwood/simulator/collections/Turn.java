package io.driftwood.simulator.collections;

import io.driftwood.client.ClosedException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.simulator.check.ModelHistory;
import io.driftwood.simulator.check.ModelHistory.Cells;
import io.driftwood.simulator.collections.Versions.Form;
import io.driftwood.simulator.collections.Versions.Permit;
import io.driftwood.simulator.collections.Versions.Seal;
import io.driftwood.simulator.workload.SimulatedProgram;
import io.driftwood.simulator.world.SeededRandom;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of the history, as a thread makes it: in a scope, or as a transaction. A game makes the same requests of either. */
final class Turn {
    final Books books;
    final SimulatedProgram program;
    final Schema schema;
    final TypedScope scope;
    final ModelHistory.Call call;
    Context context;
    SeededRandom random;

    /** For each collection that it has used by name, the cell that says whether that has been deleted. */
    final Set<Integer> names = new LinkedHashSet<>();

    /** The same cells, for the collections that its program should open again, since one of them has been deleted. */
    final Set<Integer> suspects;

    /** What its thread is to do at once, if this turn is done. */
    @Nullable
    Consumer<Turn> next;

    /** Whether it is a part of the last reading. */
    boolean audits;

    Turn(
            Books books,
            SimulatedProgram program,
            Schema schema,
            TypedScope scope,
            SeededRandom random,
            Set<Integer> suspects) {
        this.suspects = suspects;
        this.books = books;
        this.program = program;
        this.schema = schema;
        this.scope = scope;
        this.random = random;
        context = scope;
        call = books.history.begin(program.toString());
    }

    boolean isTransaction() {
        return context instanceof TypedTransaction;
    }

    TypedTransaction tx() {
        return (TypedTransaction) context;
    }

    /** Makes the rest of the turn a transaction, unless it is one. Each attempt draws the same lots. */
    void transact(Runnable body) {
        if (isTransaction()) {
            body.run();
            return;
        }
        long seed = random.nextLong();
        Set<Integer> before = Set.copyOf(names);
        run(() -> scope.update(tx -> {
            call.restart();
            names.retainAll(before);
            context = tx;
            random = new SeededRandom(seed);
            body.run();
        }));
        books.world.count("collections: transactions");
    }

    /** The function of an {@code update}. In a scope that is a transaction of the collection's own, and each attempt calls it again. */
    <V extends Record> @Nullable V replacing(Spot spot, Form<V> form, @Nullable V old, @Nullable V value) {
        if (!isTransaction()) call.restart();
        expect(spot + " is " + old, spot.holds(form, old));
        intend(spot + " := " + value, cells -> spot.replace(cells, form, value));
        return value;
    }

    /** If the outcome is unknown it waits for that, which must then be all that the call would have given. */
    <T extends @Nullable Object> T ask(Supplier<T> request) {
        try {
            return request.get();
        } catch (OutcomeUnknownException unknown) {
            books.world.count("collections: unknown outcomes");
            return (T) schema.heap().await(unknown.outcome());
        }
    }

    void run(Runnable request) {
        this.<@Nullable Object>ask(() -> {
            request.run();
            return null;
        });
    }

    /** A record with a new stamp, and in a newer program a new seal. */
    <V extends Record> V newValue(Form<V> form, int permitPercent) {
        long stamp = books.newStamp();
        Seal seal = new Seal(2 * stamp, null);
        if (random.chance(permitPercent) && form.seal() != null)
            seal = new Seal(2 * stamp + 1, make(Permit.class, new Permit(2 * stamp + 1)));
        return form.maker().make(stamp, seal);
    }

    /** The same, with a permit that is made outside any transaction, since the handle of an uncommitted object has no hash. */
    <V extends Record> V newHashableValue(Form<V> form) {
        long stamp = books.newStamp();
        Permit permit = new Permit(2 * stamp + 1);
        Handle<Permit> made = form.seal() == null ? null : ask(() -> scope.allocate(Permit.class, permit));
        return form.maker().make(stamp, new Seal(permit.number(), made));
    }

    <V extends Record> Handle<V> make(Class<V> type, V value) {
        Place place = program.somewhere();
        if (!isTransaction()) return ask(() -> scope.allocate(place, type, value));
        return random.chance(50) ? tx().create(value) : tx().create(value, place);
    }

    <V> V get(Handle<V> object) {
        return isTransaction() ? tx().get(object) : scope.get(object);
    }

    void migrate(Ref object) {
        run(() -> schema.heap().await(program.migrate(scope.raw(), object)));
    }

    void intend(String text, Consumer<Cells> change) {
        call.intend(text, change);
    }

    void expect(String text, Predicate<Cells> condition) {
        call.expect(text, condition);
    }

    /** For what is wrong in any state. It is a condition all the same, since an attempt that does not commit may see anything. */
    void require(boolean holds, String text) {
        if (!holds) call.expectFirst(text, _ -> false);
    }

    <V extends Record> void saw(Spot spot, Form<V> form, @Nullable V value) {
        expect(spot + " is " + value, spot.holds(form, value));
        checkSeal(form, value);
    }

    /** For a scan. In a scope, each spot has an instant of its own. */
    void scanned(String text, Predicate<Cells> condition) {
        if (isTransaction()) expect(text, condition);
        else call.sawMeanwhile(text, condition);
    }

    /** For the handle that a write gives back. No program changes an object that has left its collection, so it is still as it then was. */
    <V extends Record> void displaced(Spot spot, Form<V> form, @Nullable Handle<V> old) {
        expect(spot + (old == null ? " was empty" : " was taken"), cells -> spot.isEmpty(cells) == (old == null));
        if (old == null) return;
        try {
            saw(spot, form, get(old));
        } catch (RefusedException | ExpiredException | ClosedException unread) {
            // In a scope the write has been made, whatever becomes of this read.
            if (isTransaction()) throw unread;
        }
    }

    <V extends Record> void checkSeal(Form<V> form, @Nullable V value) {
        if (value == null || form.seal() == null) return;
        Seal seal = form.seal().apply(value);
        Handle<Permit> permit = seal.permit();
        require((permit != null) == (seal.number() % 2 == 1), value + " has the permit of its seal");
        if (permit == null || !(audits || random.chance(10))) return;
        require(get(permit).number() == seal.number(), value + " points to its own permit");
        found(permit);
    }

    void found(Handle<?> record) {
        if (audits) books.audited.add(record.ref().id());
    }
}
