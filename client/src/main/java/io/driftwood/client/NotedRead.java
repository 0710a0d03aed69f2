package io.driftwood.client;

import io.driftwood.client.internal.rpc.ShardTerm;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.ObjectLayout;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An attempt's read from the cluster. It adds to the readings before its future completes, unless the attempt has ended. */
abstract class NotedRead extends PathRead {
    private static final String LEADER_CHANGED =
            "the shard changed its leader during a read that outlasted its transaction";

    private static final int MAX_KEPT_BESIDE_BYTES = 1024;

    final Workspace work;

    private NotedRead(Workspace work, Ref object, int field, ReadPath path) {
        super(work.owner, object, field, path, work.deadlineNs());
        this.work = work;
    }

    private NotedRead(Workspace work, Ref object, SomeFields fields) {
        super(work.owner, object, fields, work.deadlineNs());
        this.work = work;
    }

    private NotedRead(Workspace work, Ref table, byte[] key, @Nullable ReadPath path) {
        super(work.owner, table, key, path, work.deadlineNs());
        this.work = work;
    }

    static CompletableFuture<View> of(Workspace work, Ref object, ReadPath path) {
        work.checkUsable(object);
        Workspace.Foreseen known = work.foreseen();
        CompletableFuture<View> foreseen = known == null ? null : known.read(object.id, path);
        if (foreseen != null) return foreseen;
        return new NotedRead(work, object, ITSELF, path) {
            @Override
            void addGuards(@Nullable View tree) {
                noteAll(tree);
                if (work.keepsAnswer(replyBytes))
                    work.note(new Answer.Whole(object.id, path, Objects.requireNonNull(tree)));
            }
        }.send();
    }

    /** The caller has checked the handle. */
    static CompletableFuture<View> of(Workspace workspace, Ref object, SomeFields fields) {
        Workspace.Foreseen known = workspace.foreseen();
        CompletableFuture<View> foreseen = known == null ? null : known.read(object.id, fields);
        if (foreseen != null) return foreseen;
        return new NotedRead(workspace, object, fields) {
            @Override
            void addGuards(@Nullable View view) {
                fields.forEachGuard(Objects.requireNonNull(view), guard -> work.add(guard, firstReply));
                if (work.keepsAnswer(replyBytes)) work.note(new Answer.Fields(object.id, fields, view));
            }
        }.send();
    }

    /** The caller has checked the handle. */
    static CompletableFuture<@Nullable View> follow(Workspace workspace, Ref object, int field, ReadPath path) {
        long id = object.id;
        Workspace.Foreseen known = workspace.foreseen();
        var foreseen = known == null ? null : known.follow(id, field, path);
        if (foreseen != null) return foreseen;
        return new NotedRead(workspace, object, field, path) {
            @Override
            void addGuards(@Nullable View tree) {
                if (tree != null) work.add(new Access.ExpectRef(id, field, tree.id()), firstReply);
                noteAll(tree);
                if (tree != null && work.keepsAnswer(replyBytes)) work.note(new Answer.Link(id, field, path, tree));
            }

            @Override
            void give(@Nullable View tree) {
                if (tree != null) complete(tree);
                else Steps.after(followInSteps(work, work.owner.handle(id), field, path), this::passOn, this::endAs);
            }
        }.send();
    }

    /** A path also gives null for a field that the object lacks. No guard can be on that, but only on the whole image. */
    private static CompletableFuture<@Nullable View> followInSteps(
            Workspace work, Ref object, int field, ReadPath path) {
        return of(work, object, SomeFields.ref(field))
                .exceptionallyCompose(failure -> failure.getCause() instanceof BadArgumentException
                        ? of(work, object, ReadPath.NONE)
                        : CompletableFuture.failedFuture(failure))
                .<@Nullable View>thenCompose(view -> {
                    Ref target = field < view.refCount() ? view.getRef(field) : null;
                    if (target == null) return CompletableFuture.<@Nullable View>completedFuture(null);
                    return of(work, target, path).<@Nullable View>thenApply(tree -> tree);
                });
    }

    static CompletableFuture<Lookup> lookUp(Workspace workspace, Ref table, byte[] key, @Nullable ReadPath path) {
        workspace.checkUsable(table);
        Workspace.Foreseen known = workspace.foreseen();
        var foreseen = known == null ? null : known.lookUp(table.id, key, path);
        if (foreseen != null) return foreseen;
        NotedRead read = new NotedRead(workspace, table, key, path) {
            @Override
            void addGuards(@Nullable View tree) {
                work.add(entryAsRead(key), firstReply);
                noteAll(tree);
                if (work.keepsAnswer(replyBytes)) work.note(new Answer.Entry(table.id, key, path, slot(), tree));
            }
        };
        return read.send().thenApply(read::lookup);
    }

    /** It is called with the workspace's monitor. */
    abstract void addGuards(@Nullable View tree);

    /** The read can be believed. */
    void give(@Nullable View tree) {
        complete(tree);
    }

    @Override
    public final int prefetch() {
        return work.guards.size() + getNumberOfDependents();
    }

    final NotedRead send() {
        work.owner.checkConfirmed(startId());
        if (work.allowsStale) allowStale();
        start();
        return this;
    }

    final void noteAll(@Nullable View tree) {
        if (tree == null || mutableObjects == 0) return;
        if (mutableObjects == 1 && !tree.isImmutable()) note(tree);
        else tree.forEach(this::note);
    }

    private void note(View view) {
        if (view.isImmutable()) return;
        if (view.type() == ObjectLayout.CHANNEL) throw new BadArgumentException("a transaction cannot read a channel");
        Access.ExpectImage asRead = view.expectation();
        // The attempt keeps it to the end, and with it all that came in its reply, and all that was followed from it.
        View kept = replyBytes > asRead.size() + MAX_KEPT_BESIDE_BYTES ? view.apart() : view;
        if (work.isNewReading(kept)) work.add(kept == view ? asRead : kept.expectation(), asRead.bytes());
    }

    @Override
    final void deliver(@Nullable View tree, @Nullable DriftwoodException failure) {
        try {
            if (failure != null) passOn(failure);
            else if (!isDone()) giveOnceConfirmed(noteUnlessEnded(tree), tree);
        } catch (RuntimeException | Error refused) {
            passOn(refused);
        }
    }

    /** Returns the leader that has to be confirmed before the read can be believed, if there is one. */
    private @Nullable ShardTerm noteUnlessEnded(@Nullable View tree) {
        synchronized (work) {
            // X11. The body has not waited for this read, so nothing will validate it.
            if (work.hasEnded) return unconfirmed;
            if (unconfirmed != null) work.noteUnconfirmed(unconfirmed);
            addGuards(tree);
            return null;
        }
    }

    private void giveOnceConfirmed(@Nullable ShardTerm leader, @Nullable View tree) {
        if (leader == null) {
            give(tree);
            return;
        }
        Steps.after(work.confirm(leader), this::passOn, (stillLeads, failure) -> {
            if (failure != null) passOn(failure);
            else if (stillLeads) give(tree);
            else passOn(new RefusedException(LEADER_CHANGED));
        });
    }

    final void endAs(@Nullable View tree, @Nullable Throwable failure) {
        if (failure == null) complete(tree);
        else completeExceptionally(failure);
    }

    final void passOn(Throwable failure) {
        completeExceptionally(passedOn(failure));
    }
}
