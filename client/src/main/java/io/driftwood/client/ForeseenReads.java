package io.driftwood.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers an attempt's reads from its {@link Foresight}, with the guards that the same answers from the cluster would have left. Each
 * method gives null if the cluster must be asked. No reply has shown these guards to hold, so even an attempt that only reads validates them.
 */
final class ForeseenReads implements Workspace.Foreseen {
    /** X18 needs so many reads, and saves at least so many rounds. A body that is slower to ask would have had fresher answers without it. */
    static final int ROUNDS_SAVED = 8;

    private final Workspace work;
    private final Foresight foresight;

    /** Null if the answers last. Those of X17 must, since the cluster may not have the objects yet. */
    private final @Nullable Long lapsesAtNs;

    ForeseenReads(Workspace work, Foresight foresight, @Nullable Long lapsesAtNs) {
        this.work = work;
        this.foresight = foresight;
        this.lapsesAtNs = lapsesAtNs;
    }

    /**
     * X18: reads all that an earlier attempt did, side by side. It never fails: the body will meet the failure if it asks again.
     *
     * @param patienceNs after this it gives null, since the body may not need a shard that is silent
     */
    static CompletableFuture<@Nullable ForeseenReads> readAhead(Workspace work, List<Answer> earlier, long patienceNs) {
        long beganNs = work.engine.deadline(0);
        Workspace scout = new Workspace(work.owner, work.leases);
        List<Answer> answers = new ArrayList<>();
        scout.answers = answers;
        CompletableFuture<?> all = CompletableFuture.allOf(
                earlier.stream().map(each -> askAgain(scout, each)).toArray(CompletableFuture[]::new));
        return CompletableFuture.anyOf(all, work.engine.afterUnrefused(patienceNs))
                .<@Nullable ForeseenReads>handle((none, failure) -> {
                    if (!all.isDone()) return null;
                    long nowNs = work.engine.deadline(0);
                    return new ForeseenReads(work, new Foresight(answers), nowNs + ROUNDS_SAVED * (nowNs - beganNs));
                });
    }

    @Override
    public boolean hasLapsed() {
        return lapsesAtNs != null && work.engine.deadline(0) - lapsesAtNs >= 0;
    }

    private static CompletableFuture<?> askAgain(Workspace work, Answer answer) {
        Ref start = work.owner.handle(answer.object());
        if (answer instanceof Answer.Whole whole) return NotedRead.of(work, start, whole.path());
        if (answer instanceof Answer.Fields some) return NotedRead.of(work, start, some.fields());
        if (answer instanceof Answer.Link link) return NotedRead.follow(work, start, link.field(), link.path());
        Answer.Entry entry = (Answer.Entry) answer;
        return NotedRead.lookUp(work, start, entry.key(), entry.path());
    }

    @Override
    public @Nullable CompletableFuture<View> read(long id, ReadPath path) {
        synchronized (work) {
            if (!foresight.hasImage(id)) return null;
            return walk(id, path).thenApply(tree -> noted(new Answer.Whole(id, path, tree), tree));
        }
    }

    @Override
    public @Nullable CompletableFuture<View> read(long id, SomeFields fields) {
        synchronized (work) {
            View view = foresight.fields(work.owner, id, fields);
            if (view == null) return read(id, ReadPath.NONE);
            fields.forEachGuard(view, this::expect);
            return completedFuture(noted(new Answer.Fields(id, fields, view), view));
        }
    }

    @Override
    public @Nullable CompletableFuture<@Nullable View> follow(long id, int field, ReadPath path) {
        synchronized (work) {
            View link = foresight.fields(work.owner, id, SomeFields.ref(field));
            if (link == null && foresight.hasImage(id)) link = take(id);
            if (link == null || field >= link.refCount()) return null;
            long target = link.getId(field);
            expect(new Access.ExpectRef(id, field, target));
            if (target == Refs.NULL) return CompletableFuture.<@Nullable View>completedFuture(null);
            return walk(target, path)
                    .<@Nullable View>thenApply(tree -> noted(new Answer.Link(id, field, path, tree), tree));
        }
    }

    @Override
    public @Nullable CompletableFuture<Lookup> lookUp(long table, byte[] key, @Nullable ReadPath path) {
        synchronized (work) {
            Answer.Slot slot = foresight.take(table, key);
            // The commit before it may have rewritten the table whole. From then on the attempt has read it so.
            if (slot == null)
                return foresight.covers(table, key) && take(table) != null
                        ? OwnReads.lookUpAsync(work, work.owner.handle(table), key, path)
                        : null;
            expect(new Access.ExpectEntry(table, slot.tag(), key, slot.value()));
            Ref value = slot.value() == Refs.NULL ? null : work.owner.handle(slot.value());
            CompletableFuture<@Nullable View> read = value == null || path == null
                    ? CompletableFuture.<@Nullable View>completedFuture(null)
                    : walk(slot.value(), path).<@Nullable View>thenApply(tree -> tree);
            return read.thenApply(tree -> noted(
                    new Answer.Entry(table, key, path, slot, tree),
                    new Lookup(work.owner.handle(table), slot.tag(), slot.entries(), value, tree)));
        }
    }

    private <T> T noted(Answer answer, T result) {
        synchronized (work) {
            if (!work.hasEnded && work.keepsAnswer(0)) work.note(answer);
            return result;
        }
    }

    private void expect(Access guard) {
        work.addUnproven(List.of(guard));
    }

    /** The caller holds the monitor. */
    private @Nullable View take(long id) {
        // Nothing would validate it.
        if (work.hasEnded) return null;
        View view = foresight.take(work.owner, id);
        if (view != null && !view.isImmutable() && work.isNewReading(view)) expect(view.expectation());
        return view;
    }

    /** What a path leads to that was not foreseen is read from the cluster. */
    private CompletableFuture<View> walk(long start, ReadPath path) {
        Map<Long, View> taken = new HashMap<>();
        OwnChanges.Source source = new OwnChanges.Source() {
            @Override
            public CompletableFuture<View> read(long id, ReadPath rest) {
                return NotedRead.of(work, work.owner.handle(id), rest);
            }

            @Override
            public @Nullable CompletableFuture<?> unsettled(long id) {
                return null;
            }

            @Override
            public @Nullable View changed(long id, @Nullable View read) {
                synchronized (work) {
                    return read != null ? read : taken.computeIfAbsent(id, ForeseenReads.this::take);
                }
            }
        };
        return new OwnChanges(source, start, path).read();
    }
}
