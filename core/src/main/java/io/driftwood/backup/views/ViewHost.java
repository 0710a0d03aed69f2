package io.driftwood.backup.views;

import io.driftwood.backup.BackupHeap;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.views.ViewAnswer;
import io.driftwood.wire.views.ViewAnswer.Kind;
import io.driftwood.wire.views.ViewFrame;
import io.driftwood.wire.views.ViewQuestion;
import io.driftwood.wire.views.ViewServerStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A view server, as its loop sees it: it answers questions, and hands each reader's frames to its view. */
public final class ViewHost implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(ViewHost.class);
    private static final long TICK_NS = 250_000_000;

    /** A reader speaks twice a second. One that has been silent for so long holds nothing, though it may come back. */
    private static final long MAX_SILENCE_NS = 60_000_000_000L;

    /** For those who were reading when the server stopped. After this, a later view may take the room of theirs. */
    private static final long COME_BACK_NS = 2_000_000_000;

    /** Files of credentials that are replaced one by one don't belong together for a moment. */
    private static final long MAX_DOUBT_NS = 10_000_000_000L;

    private static final ViewAnswer WAIT = Kind.WAIT.saying("");

    private final Loop loop;
    private final ViewStore store;
    private final ViewSettings settings;
    private final String cluster;
    private final ViewShelf shelf;
    private final ViewSchedule schedule;
    private final Map<Link, Visitor> visitors = new LinkedHashMap<>();

    private long credentialsGoodNs;

    /** Why it serves nobody, or empty. */
    private String refusal = "";

    /** What is known of one connection. */
    private static final class Visitor {
        long heardNs;

        /** The one that it reads, or is opening. It may have ended. */
        @Nullable
        ServedView view;

        boolean isReading;

        /** The work that its question has begun. */
        @Nullable
        CompletableFuture<?> awaited;
    }

    /** @param cluster its name */
    public ViewHost(Loop loop, ViewStore store, ViewSettings settings, String cluster, List<ViewStore.Stored> found) {
        this.loop = loop;
        this.store = store;
        this.settings = settings;
        this.cluster = cluster;
        shelf = new ViewShelf(loop, store, settings);
        for (ViewStore.Stored stored : found) {
            ServedView view = shelf.add(stored);
            view.awaitReaderUntil(loop.nanoTime() + COME_BACK_NS);
            view.allowResumingUntil(loop.nanoTime() + MAX_SILENCE_NS);
        }
        credentialsGoodNs = loop.nanoTime();
        schedule = new ViewSchedule(loop, store, settings, shelf, this::makeRoom);
        loop.schedule(found.isEmpty() ? 0 : COME_BACK_NS, this::tick);
    }

    /**
     * Call it often. A server that can't use its new credentials can't tell which tokens have been withdrawn. Unlike a node, it is in no
     * check of the cluster, and the cluster does not need it, so it serves nobody.
     *
     * @param trouble why it can't, or empty
     */
    public void noteCredentials(String trouble) {
        if (trouble.isEmpty()) credentialsGoodNs = loop.nanoTime();
        String was = refusal;
        refusal = loop.nanoTime() - credentialsGoodNs <= MAX_DOUBT_NS
                ? ""
                : "the view server can't use its files of credentials, and serves nobody until they are mended. Its log says why";
        if (was.isEmpty() && !refusal.isEmpty()) LOG.error("No view is served until the credentials are mended");
    }

    private void tick() {
        tidy();
        schedule.takeIfDue();
        loop.schedule(TICK_NS, this::tick);
    }

    private void tidy() {
        countReaders();
        shelf.tidy(schedule.isOverdue());
    }

    private long makeRoom(long bytes) {
        countReaders();
        return shelf.makeRoom(bytes);
    }

    private void countReaders() {
        for (ServedView view : shelf.all()) view.readers = 0;
        for (Visitor visitor : visitors.values())
            if (visitor.view != null && loop.nanoTime() - visitor.heardNs < MAX_SILENCE_NS) visitor.view.readers++;
    }

    public ViewServerStatus status() {
        countReaders();
        return new ViewServerStatus(
                store.nowMs(),
                shelf.all().stream()
                        .map(view ->
                                new ViewServerStatus.Listed(view.instantMs(), view.bytes(), view.readers, view.isKept))
                        .toList(),
                settings.diskBytes().getAsLong(),
                schedule.isTaking(),
                schedule.taken,
                schedule.failed,
                refusal.isEmpty() ? schedule.trouble : refusal);
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (!ViewFrame.begins(frame)) throw new MalformedException("this is a view server, and no node");
        Visitor visitor = visitors.computeIfAbsent(from, _ -> new Visitor());
        visitor.heardNs = loop.nanoTime();
        switch (ViewFrame.read(frame)) {
            case IN_VIEW -> serve(visitor, from, frame);
            case QUESTION -> {
                // A late copy must not move a reader to another view.
                if (!visitor.isReading)
                    from.send(answer(visitor, from, ViewQuestion.read(frame)).frame());
            }
            case ANSWER -> throw new MalformedException("a view server asks nothing");
        }
    }

    /** V9. A frame that comes while its view is being loaded is dropped, and sent again. */
    private void serve(Visitor visitor, Link from, Reader frame) {
        long instantMs = frame.i64();
        ServedView view = shelf.at(instantMs);
        if (view == null) {
            from.send(Kind.ENDED.saying(shelf.whyNoneAt(instantMs)).frame());
            return;
        }
        if (visitor.isReading && visitor.view != view) throw new MalformedException("a connection is for one view");
        visitor.view = view;
        visitor.isReading = true;
        BackupHeap heap = refusal.isEmpty() ? view.use() : null;
        if (heap != null) heap.receive(from, frame);
    }

    private ViewAnswer answer(Visitor visitor, Link from, ViewQuestion question) {
        if (!refusal.isEmpty()) return Kind.REFUSED.saying(refusal);
        if (!isMeant(question.cluster()))
            return Kind.BAD_ARGUMENT.saying(
                    "the views there are of the cluster '" + cluster + "', not '" + question.cluster() + "'");
        long instantMs = question.instantMs();
        return switch (question.kind()) {
            case STATUS -> ViewAnswer.done(status());
            case TAKE -> take(visitor);
            case AS_OF -> {
                if (visitor.view == null) visitor.view = shelf.asOf(instantMs);
                yield visitor.view == null ? Kind.ENDED.saying(shelf.whyNoneAsOf(instantMs)) : open(visitor.view);
            }
            case OPEN -> {
                visitor.view = shelf.at(instantMs);
                yield visitor.view == null ? Kind.ENDED.saying(shelf.whyNoneAt(instantMs)) : open(visitor.view);
            }
            case KEEP, DROP ->
                from.role() == Link.Role.OPERATOR
                        ? command(visitor, question)
                        : Kind.BAD_ARGUMENT.saying("only an operator may keep or drop a view");
        };
    }

    /** An id is known only from a view, so until there is one a program must give the name. */
    private boolean isMeant(String wanted) {
        return wanted.isEmpty()
                || wanted.equals(cluster)
                || shelf.all().stream()
                        .map(view -> view.stored.manifest())
                        .anyMatch(of -> wanted.equals(of.cluster())
                                || wanted.equals(Long.toString(of.map().cluster())));
    }

    private ViewAnswer take(Visitor visitor) {
        if (visitor.awaited == null)
            visitor.awaited = schedule.next().thenAccept(view -> {
                if (!visitor.isReading) visitor.view = view;
            });
        if (visitor.view != null) return open(visitor.view);
        return waitOrRefuse(visitor.awaited, "no view could be taken");
    }

    private static ViewAnswer waitOrRefuse(CompletableFuture<?> work, String what) {
        return work.isCompletedExceptionally()
                ? Kind.REFUSED.saying(what + ": " + work.exceptionNow().getMessage())
                : WAIT;
    }

    private ViewAnswer open(ServedView view) {
        if (shelf.at(view.instantMs()) == null) return Kind.ENDED.saying(shelf.whyNoneAt(view.instantMs()));
        if (view.use() == null)
            return view.trouble().isEmpty() || view.isBeyondUse()
                    ? WAIT
                    : Kind.REFUSED.saying("the server can't load the view: " + view.trouble());
        tidy(); // It has no cache until then.
        return ViewAnswer.opened(view.instantMs(), view.stored.manifest().map().cluster());
    }

    private ViewAnswer command(Visitor visitor, ViewQuestion question) {
        if (visitor.awaited == null) {
            ServedView view = shelf.at(question.instantMs());
            if (view == null) return Kind.ENDED.saying(shelf.whyNoneAt(question.instantMs()));
            if (question.kind() == ViewQuestion.Kind.KEEP) {
                view.isKept = true;
                visitor.awaited = store.keep(view.instantMs());
            } else {
                visitor.awaited = shelf.remove(view, "an operator has dropped it");
            }
        }
        return visitor.awaited.state() == Future.State.SUCCESS
                ? ViewAnswer.done(status())
                : waitOrRefuse(
                        visitor.awaited,
                        question.kind() == ViewQuestion.Kind.KEEP
                                ? "the view is kept only until the server stops"
                                : "the view has ended, but its files may still be there, and be served after a restart");
    }

    @Override
    public void disconnected(Link link) {
        Visitor visitor = visitors.remove(link);
        if (visitor == null || visitor.view == null) return;
        BackupHeap heap = visitor.view.heap();
        if (visitor.isReading && (heap == null || !heap.hasLeft(link)))
            visitor.view.awaitReaderUntil(visitor.heardNs + MAX_SILENCE_NS);
        if (heap != null) heap.disconnected(link);
    }

    @Override
    public boolean endTurn() {
        boolean isBusy = false;
        for (ServedView view : shelf.all()) {
            BackupHeap heap = view.heap();
            if (heap != null) isBusy |= heap.endTurn();
        }
        return isBusy;
    }

    /** Once the loop has ended. The views stay on the disk. */
    public void close() {
        shelf.all().forEach(ServedView::end);
    }
}
