package io.driftwood.client;

import io.driftwood.client.internal.rpc.ShardTerm;
import io.driftwood.client.internal.rpc.TermProbe;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.Readings;
import io.driftwood.wire.ObjectLayout;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An attempt's reads from the cluster, each of which adds to its readings until it has ended. Its monitor guards the whole attempt. */
final class AttemptReads extends Readings<View> {
    private static final String LEADER_CHANGED =
            "the shard changed its leader during a read that outlasted its transaction";

    private final HandleOwner owner;
    private final LongSupplier dueNs;

    /** X11: whether they go without term checks. */
    boolean allowsStale;

    /** The attempt may guess for as long as it has so much time left. */
    long minLeftToGuessNs = Long.MAX_VALUE;

    boolean hasEnded;

    AttemptReads(HandleOwner owner, LongSupplier dueNs, boolean allowsStale) {
        this.owner = owner;
        this.dueNs = dueNs;
        this.allowsStale = allowsStale;
    }

    void checkRunning() {
        if (hasEnded) throw new ClosedException("a transaction was used after its body had ended", false);
    }

    CompletableFuture<View> read(Ref object, ReadPath path) {
        owner.engine.checkOwns(object);
        return new NotedRead(object, PathRead.ITSELF, path) {
            @Override
            void addGuards(@Nullable View tree) {
                noteAll(tree);
            }
        }.send();
    }

    /** The caller has checked the handle. */
    CompletableFuture<View> read(Ref object, SomeFields fields) {
        return new NotedRead(object, fields) {
            @Override
            void addGuards(@Nullable View view) {
                fields.forEachGuard(Objects.requireNonNull(view), guard -> add(guard, firstReply));
            }
        }.send();
    }

    /** The caller has checked the handle. */
    CompletableFuture<@Nullable View> follow(Ref object, int field, ReadPath path) {
        long id = object.id;
        CompletableFuture<@Nullable View> found = new NotedRead(object, field, path) {
            @Override
            void addGuards(@Nullable View tree) {
                if (tree != null) add(new Access.ExpectRef(id, field, tree.id()), firstReply);
                noteAll(tree);
            }
        }.send();
        return found.<@Nullable View>thenCompose(
                tree -> tree != null ? found : followInSteps(owner.handle(id), field, path));
    }

    /** A path also gives null for a field that the object lacks. No guard can be on that, but only on the whole image. */
    private CompletableFuture<@Nullable View> followInSteps(Ref object, int field, ReadPath path) {
        return read(object, SomeFields.ref(field))
                .exceptionallyCompose(failure -> failure.getCause() instanceof BadArgumentException
                        ? read(object, ReadPath.NONE)
                        : CompletableFuture.failedFuture(failure))
                .<@Nullable View>thenCompose(view -> {
                    Ref target = field < view.refCount() ? view.getRef(field) : null;
                    if (target == null) return CompletableFuture.<@Nullable View>completedFuture(null);
                    return read(target, path).<@Nullable View>thenApply(tree -> tree);
                });
    }

    CompletableFuture<Lookup> lookUp(Ref table, byte[] key, @Nullable ReadPath path) {
        owner.engine.checkOwns(table);
        NotedRead read = new NotedRead(table, key, path) {
            @Override
            void addGuards(@Nullable View tree) {
                add(entryAsRead(key), firstReply);
                noteAll(tree);
            }
        };
        return read.send().thenApply(read::lookup);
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

    /** A read that adds to the readings before its future completes. */
    private abstract class NotedRead extends PathRead {
        NotedRead(Ref object, int field, ReadPath path) {
            super(owner, object, field, path, dueNs.getAsLong());
        }

        NotedRead(Ref object, SomeFields fields) {
            super(owner, object, fields, dueNs.getAsLong());
        }

        NotedRead(Ref table, byte[] key, @Nullable ReadPath path) {
            super(owner, table, key, path, dueNs.getAsLong());
        }

        abstract void addGuards(@Nullable View tree);

        @Override
        public final int prefetch() {
            return guards.size() + getNumberOfDependents();
        }

        final NotedRead send() {
            if (allowsStale) allowStale();
            start();
            return this;
        }

        final void noteAll(@Nullable View tree) {
            if (tree == null || mutableObjects == 0) return;
            if (mutableObjects == 1 && !tree.isImmutable()) note(tree);
            else tree.forEach(AttemptReads.this::note);
        }

        @Override
        final void deliver(@Nullable View tree, @Nullable DriftwoodException failure) {
            try {
                if (failure != null) passOn(failure);
                else if (!isDone()) give(noteUnlessEnded(tree), tree);
            } catch (RuntimeException | Error refused) {
                passOn(refused);
            }
        }

        /** Returns the leader that has to be confirmed before the read can be believed, if there is one. */
        private @Nullable ShardTerm noteUnlessEnded(@Nullable View tree) {
            synchronized (AttemptReads.this) {
                // X11. The body has not waited for this read, so nothing will validate it.
                if (hasEnded) return unconfirmed;
                if (unconfirmed != null) noteUnconfirmed(unconfirmed);
                addGuards(tree);
                return null;
            }
        }

        private void give(@Nullable ShardTerm toConfirm, @Nullable View tree) {
            if (toConfirm == null) {
                complete(tree);
                return;
            }
            confirm(toConfirm).whenDone((stillLeads, failure) -> {
                if (failure != null) passOn(failure);
                else if (stillLeads) complete(tree);
                else passOn(new RefusedException(LEADER_CHANGED));
            });
        }

        private void passOn(Throwable failure) {
            completeExceptionally(passedOn(failure));
        }
    }

    /** X11: whether that leader still leads. */
    CallFuture<Boolean> confirm(ShardTerm leader) {
        CallFuture<Boolean> promise = new CallFuture<>();
        TermProbe probe = new TermProbe(leader, promise);
        probe.traceBy(owner.trace);
        owner.engine.start(() -> owner.engine.program.submit(probe, dueNs.getAsLong()), promise);
        return promise;
    }
}
