package io.driftwood.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * X14: what an attempt expects. It is public for the typed layer, and programs use {@link Transaction#expectLong} and its like.
 *
 * <ol>
 *   <li>An expectation goes into the commit as the guard that a read of the same value would have left.
 *   <li>One that no guard can say is probed when the body has returned, and the guards of that read stand for it. A probe is an attempt
 *       of its own that only reads, so it does not see the body's changes.
 *   <li>A shard does not say which guard has failed. So after a conflict every expectation is probed.
 *   <li>A mismatch counts only if it holds at an instant when the attempt's readings do too (X8). Otherwise the body runs again.
 * </ol>
 */
public final class Expectations implements Workspace.Conditions {
    private final HandleOwner owner;

    /** Its monitor guards this too. */
    private final Workspace work;

    private final List<Expected> all = new ArrayList<>();
    private final List<Access> guards = new ArrayList<>();
    private final Set<Long> knownMutable = new HashSet<>();

    /** Whether the commit is to check them: the body has returned, and nothing has settled the outcome without them. */
    private boolean areDue;

    /** @param part names the field or the key, for the exception */
    private record Expected(
            Ref object, Object part, boolean hasGuard, Function<Transaction, CompletableFuture<Boolean>> holds) {}

    Expectations(Workspace work) {
        this.owner = work.owner;
        this.work = work;
    }

    private Transaction newProbe() {
        return new Transaction(new Workspace(owner, work.leases));
    }

    public void ofLong(Ref object, Object part, int field, long value) {
        Ref kept = keep(object);
        Access guard = new Access.ExpectLong(kept.id, SomeFields.checked(field), value);
        add(kept, part, guard, probe -> probe.getLongAsync(kept, field).thenApply(found -> found == value));
    }

    public void ofRef(Ref object, Object part, int field, @Nullable Ref value) {
        Ref kept = keep(object);
        long id = idOf(value);
        Access guard = new Access.ExpectRef(kept.id, SomeFields.checked(field), id);
        add(
                kept,
                part,
                guard,
                probe -> probe.getRefAsync(kept, field)
                        .thenApply(found -> (found == null ? Refs.NULL : found.id) == id));
    }

    public void ofBytes(Ref object, Object part, int field, byte[] value) {
        Ref kept = keep(object);
        byte[] copy = value.clone();
        Access guard = new Access.ExpectBytes(kept.id, SomeFields.checked(field), copy);
        add(
                kept,
                part,
                guard,
                probe -> probe.getBytesAsync(kept, field).thenApply(found -> Arrays.equals(found, copy)));
    }

    /** For what no guard can say. The function is given a probe to read with, and the object. It must not block. */
    public void ofReading(Ref object, Object part, BiFunction<Transaction, Ref, CompletableFuture<Boolean>> holds) {
        Ref kept = keep(object);
        add(kept, part, null, probe -> holds.apply(probe, kept));
    }

    /** The object's type is checked, and is a mutable one, so it need not be read to find that out. */
    public void trustToBeMutable(Ref object) {
        synchronized (work) {
            knownMutable.add(object.id());
        }
    }

    private long idOf(@Nullable Ref value) {
        if (value == null) return Refs.NULL;
        owner.engine.checkOwns(value);
        return value.id;
    }

    private Ref keep(Ref object) {
        return owner.copy(object.owner, idOf(object));
    }

    private void add(
            Ref object, Object part, @Nullable Access guard, Function<Transaction, CompletableFuture<Boolean>> holds) {
        synchronized (work) {
            work.checkRunning();
            all.add(new Expected(object, part, guard != null, holds));
            if (guard != null) guards.add(guard);
        }
    }

    /** Step 2. A backup takes no guards (V5), so there all of them are probed. */
    @Override
    public CompletableFuture<?> prepare() {
        List<CompletableFuture<?>> refusals = new ArrayList<>(0);
        List<Expected> unguarded = new ArrayList<>(0);
        synchronized (work) {
            for (Expected each : all) {
                if (!each.hasGuard || owner.engine.first.readsSnapshot) unguarded.add(each);
                // A shard refuses a write to an immutable object, but not a guard on one.
                long id = each.object.id;
                if (each.hasGuard && knownMutable.add(id) && work.latest(id) == null && !work.writes.changes(id))
                    refusals.add(refuseIfImmutable(each.object));
            }
        }
        return CompletableFuture.allOf(refusals.toArray(CompletableFuture[]::new))
                .thenCompose(none -> probe(unguarded))
                .thenAccept(held -> {
                    synchronized (work) {
                        for (Probe probe : held) guards.addAll(probe.reader.work.guards);
                        areDue = !owner.engine.first.readsSnapshot;
                    }
                });
    }

    private CompletableFuture<?> refuseIfImmutable(Ref object) {
        return newProbe().readAsync(object, ReadPath.NONE).thenAccept(view -> {
            if (view.isImmutable())
                throw new BadArgumentException(object + " is immutable, so there is nothing to expect of its fields");
        });
    }

    /** Step 1. Null stands for an attempt that would otherwise ask nothing. */
    @Override
    public @Nullable ChangeSet addTo(@Nullable ChangeSet changes) {
        if (!areDue) return changes;
        ChangeSet rest = changes != null ? changes : work.validation();
        List<Access> reads = new ArrayList<>(rest.reads());
        reads.addAll(guards);
        return new ChangeSet(reads, rest.writes(), rest.created());
    }

    /** Takes them out of any further commit, and returns whether they were in the last. */
    @Override
    public boolean withdraw() {
        synchronized (work) {
            boolean wereDue = areDue;
            areDue = false;
            return wereDue;
        }
    }

    /** Step 3. It fails if one of them does not hold. */
    @Override
    public CompletableFuture<?> probeAll() {
        return probe(all);
    }

    private CompletableFuture<List<Probe>> probe(List<Expected> which) {
        List<Probe> sent =
                which.stream().map(each -> new Probe(each, newProbe())).toList();
        return CompletableFuture.allOf(sent.stream().map(probe -> probe.failure).toArray(CompletableFuture[]::new))
                .thenApply(none -> {
                    sent.forEach(Probe::throwIfFailed);
                    return sent;
                });
    }

    private final class Probe {
        final Transaction reader;
        final CompletableFuture<@Nullable Throwable> failure;

        Probe(Expected expected, Transaction reader) {
            this.reader = reader;
            failure = completedFuture(reader)
                    .thenCompose(expected.holds)
                    .<@Nullable Throwable>handle((holds, thrown) -> thrown != null || holds
                            ? thrown
                            : new ExpectationException(expected.object, expected.part));
        }

        /** Step 4. One reply is proof enough if the attempt has read nothing else. */
        void throwIfFailed() {
            Throwable thrown = failure.join();
            if (thrown == null) return;
            synchronized (work) {
                if (reader.work.spanInstants() || !work.validation().reads().isEmpty())
                    work.addUnproven(reader.work.guards);
            }
            throw thrown instanceof CompletionException wrapped ? wrapped : new CompletionException(thrown);
        }
    }
}
