package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.wire.ObjectLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One transaction of the shell game: what its body can do, and the books that go with that. */
final class ShellTransaction {
    private final SimulatedProgram program;
    private final SeededRandom random;
    private final Shells shells;
    private final WorkloadCall<List<Ref>> call;
    private final Map<Ref, Ref> kept = new LinkedHashMap<>();

    // Of the latest attempt.
    private final List<Ref> made = new ArrayList<>();
    private final List<Long> stamps = new ArrayList<>();
    private final List<Consumer<Boolean>> onOutcome = new ArrayList<>();

    private Function<Transaction, CompletableFuture<?>> body = _ -> completedFuture(true);
    private boolean reads;

    ShellTransaction(SimulatedProgram program, Shells shells, String what, @Nullable Ref... arguments) {
        this.program = program;
        this.random = program.random;
        this.shells = shells;
        this.call = new WorkloadCall<>(what, this::begin, arguments);
    }

    /** A body that reads nothing, and so has ended before the program can drop an argument (T1). */
    void write(Consumer<Transaction> writes, Consumer<List<Ref>> done) {
        body = tx -> {
            writes.accept(tx);
            return completedFuture(true);
        };
        start(done);
    }

    void run(Function<Transaction, CompletableFuture<?>> readsAndWrites, Consumer<List<Ref>> done) {
        body = readsAndWrites;
        reads = true;
        start(done);
    }

    private void start(Consumer<List<Ref>> done) {
        program.start(call.whenDone(objects -> {
                    for (int i = 0; i < objects.size(); i++) {
                        shells.made(objects.get(i), stamps.get(i));
                        program.received(objects.get(i));
                    }
                    onOutcome.forEach(task -> task.accept(true));
                    done.accept(objects);
                })
                .whenRefused(_ -> attemptFailed()));
    }

    private CompletableFuture<List<Ref>> begin(Scope scope) {
        for (Ref argument : call.arguments) kept.put(argument, reads ? scope.keep(argument) : argument);
        Function<Transaction, CompletableFuture<List<Ref>>> attempt = tx -> {
            if (call.attempts++ > 0) attemptFailed();
            return body.apply(tx).thenApply(_ -> List.copyOf(made));
        };
        return reads && random.chance(50)
                ? scope.async().transact(attempt)
                : scope.async().transactOnce(attempt);
    }

    private void attemptFailed() {
        program.abandoned(call);
        stamps.forEach(shells::refused);
        onOutcome.forEach(task -> task.accept(false));
        made.clear();
        stamps.clear();
        onOutcome.clear();
    }

    /** The task is told whether this attempt has committed, if that is ever known. */
    void onOutcome(Consumer<Boolean> task) {
        onOutcome.add(task);
    }

    /** The handle by which the body is to name an argument. */
    Ref own(Ref argument) {
        return kept.getOrDefault(argument, argument);
    }

    CompletableFuture<@Nullable Ref> get(Transaction tx, Ref shell, int field) {
        long began = shells.touches();
        return tx.readAsync(own(shell), ReadPath.NONE)
                .thenApply(view -> {
                    shells.seen(view, began);
                    came(view.getRef(1 - field));
                    return came(view.getRef(field));
                })
                .thenCompose(edge -> program.dawdle(10 * MS).thenApply(_ -> edge));
    }

    CompletableFuture<@Nullable Ref> getRoot(Transaction tx, String name) {
        return tx.getRootAsync(name).thenApply(this::came);
    }

    private @Nullable Ref came(@Nullable Ref ref) {
        program.read(call, ref);
        return ref;
    }

    void set(Transaction tx, Ref shell, int field, @Nullable Ref value) {
        call.writing(shell);
        tx.setRef(own(shell), field, value);
    }

    void setRoot(Transaction tx, String name, @Nullable Ref value) {
        int index = indexOfNew(value);
        if (index >= 0) shells.pinningNew(stamps.get(index));
        else if (value != null) shells.pinning(value);
        tx.replaceRoot(name, value);
    }

    boolean isNew(Ref value) {
        return indexOfNew(value) >= 0;
    }

    private int indexOfNew(@Nullable Ref value) {
        for (int i = 0; i < made.size(); i++) if (made.get(i) == value) return i;
        return -1;
    }

    /** Has the home turn it down, after any participant has prepared. */
    void doom(Transaction tx, Ref atHome) {
        call.isDoomed = true;
        tx.expectType(own(atHome), Shells.TYPE + 1);
    }

    /** New shells on any shards, of which some are immutable, and now and then one is too large for a blank. */
    Ref ring(Transaction tx, int size, @Nullable Ref aside) {
        Ref[] ring = new Ref[size];
        Arrays.setAll(ring, _ -> tx.declare(program.somewhere()));
        int immutablePercent = random.oneOf(0, 0, 0, 50, 100);
        int large = random.chance(15) ? random.nextInt(size) : -1;
        int holder = random.nextInt(size);
        for (int i = 0; i < size; i++) {
            long stamp = random.nextLong();
            Draft shell = Shells.draft(stamp, ring[(i + 1) % size], i == holder ? aside : null);
            if (i == large) shell = shell.setBytes(0, new byte[ObjectLayout.BLANK_BYTES]);
            made.add(tx.define(ring[i], random.chance(immutablePercent) ? shell.immutable() : shell));
            stamps.add(stamp);
            call.stamps.add(stamp);
        }
        return ring[0];
    }

    /** The value, or else a new ring that is the only way to it. */
    @Nullable
    Ref perhapsWrapped(Transaction tx, @Nullable Ref value) {
        return random.chance(30) ? ring(tx, random.oneOf(1, 2), value) : value;
    }
}
