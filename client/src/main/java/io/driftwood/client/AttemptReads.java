package io.driftwood.client;

import io.driftwood.client.internal.rpc.ShardTerm;
import io.driftwood.client.internal.rpc.TermProbe;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.Readings;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An attempt's reads from the cluster, each of which adds to its readings until it has ended. Its {@link Transaction}'s monitor guards it. */
final class AttemptReads extends Readings<View> {
    private static final String LEADER_CHANGED =
            "the shard changed its leader during a read that outlasted its transaction";

    private final Object monitor;
    private final HandleOwner owner;
    private final LongSupplier deadlineNs;

    /** X11: whether they go without term checks. */
    boolean allowsStale;

    boolean hasEnded;

    AttemptReads(Object monitor, HandleOwner owner, LongSupplier deadlineNs, boolean allowsStale) {
        this.monitor = monitor;
        this.owner = owner;
        this.deadlineNs = deadlineNs;
        this.allowsStale = allowsStale;
    }

    CompletableFuture<View> read(Ref object, ReadPath path) {
        owner.engine.checkOwns(object);
        PathRead read = new PathRead(owner, object, PathRead.ITSELF, path, deadlineNs.getAsLong());
        return start(read, this::noteAll, tree -> tree);
    }

    /** The caller has checked the handle. */
    CompletableFuture<View> read(Ref object, SomeFields fields) {
        PathRead read = new PathRead(owner, object, fields, deadlineNs.getAsLong());
        Consumer<@Nullable View> note =
                view -> fields.forEachGuard(Objects.requireNonNull(view), guard -> add(guard, read.firstReply));
        return start(read, note, view -> view);
    }

    /** The caller has checked the handle. */
    CompletableFuture<@Nullable View> follow(Ref object, int field, ReadPath path) {
        PathRead read = new PathRead(owner, object, field, path, deadlineNs.getAsLong());
        long id = object.id;
        Consumer<@Nullable View> note = tree -> {
            add(new Access.ExpectRef(id, field, tree == null ? Refs.NULL : tree.id()), read.firstReply);
            noteAll(tree);
        };
        return this.<@Nullable View>start(read, note, tree -> tree);
    }

    CompletableFuture<Lookup> lookUp(Ref table, byte[] key, @Nullable ReadPath path) {
        owner.engine.checkOwns(table);
        PathRead read = new PathRead(owner, table, key, path, deadlineNs.getAsLong());
        Consumer<@Nullable View> note = tree -> {
            add(read.entryAsRead(key), read.firstReply);
            noteAll(tree);
        };
        return start(read, note, read::lookup);
    }

    private void noteAll(@Nullable View tree) {
        if (tree != null) tree.forEach(this::note);
    }

    private void note(View view) {
        if (view.isImmutable()) return;
        if (view.type() == ObjectLayout.CHANNEL) throw new BadArgumentException("a transaction cannot read a channel");
        View earlier = setLatest(view.id(), view);
        // If the two differ then both are expected, and the commit fails as it should.
        if (earlier != null && earlier.hasImageOf(view)) return;
        Access.ExpectImage reading = view.expectation();
        add(reading, reading.bytes());
    }

    private <T extends @Nullable Object> CompletableFuture<T> start(
            PathRead read, Consumer<@Nullable View> note, Function<View, T> toResult) {
        if (allowsStale) read.allowStale();
        CompletableFuture<T> result = new CompletableFuture<>();
        owner.engine.start(CallListener.Kind.READ, read, read.promise);
        read.promise.whenDone((tree, failure) -> {
            try {
                if (failure != null) fail(result, failure);
                else if (!result.isDone()) give(noteUnlessEnded(read, tree, note), toResult.apply(tree), result);
            } catch (RuntimeException | Error refused) {
                fail(result, refused);
            }
        });
        return result;
    }

    /** Returns the leader that has to be confirmed before the read can be believed, if there is one. */
    private @Nullable ShardTerm noteUnlessEnded(PathRead read, @Nullable View tree, Consumer<@Nullable View> note) {
        synchronized (monitor) {
            // X11. The body has not waited for this read, so nothing will validate it.
            if (hasEnded) return read.unconfirmed;
            if (read.unconfirmed != null) noteUnconfirmed(read.unconfirmed);
            note.accept(tree);
            return null;
        }
    }

    private <T extends @Nullable Object> void give(
            @Nullable ShardTerm toConfirm, T value, CompletableFuture<T> result) {
        if (toConfirm == null) {
            result.complete(value);
            return;
        }
        confirm(toConfirm).whenDone((stillLeads, failure) -> {
            if (failure != null) fail(result, failure);
            else if (stillLeads) result.complete(value);
            else fail(result, new RefusedException(LEADER_CHANGED));
        });
    }

    private static void fail(CompletableFuture<?> result, Throwable failure) {
        result.completeExceptionally(CallFuture.passedOn(failure));
    }

    /** X11: whether that leader still leads. */
    CallFuture<Boolean> confirm(ShardTerm leader) {
        CallFuture<Boolean> promise = new CallFuture<>();
        TermProbe probe = new TermProbe(leader, promise);
        probe.traceBy(owner.trace);
        owner.engine.start(() -> owner.engine.program.submit(probe, deadlineNs.getAsLong()), promise);
        return promise;
    }
}
