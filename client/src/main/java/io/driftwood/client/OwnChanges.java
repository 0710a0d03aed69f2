package io.driftwood.client;

import static java.util.Objects.requireNonNullElseGet;

import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's read of a path, which must show the transaction's own changes. It follows the path here, through the
 * objects as they will be. Where it comes to some that have not been read, it reads them all at once and starts again.
 */
final class OwnChanges {
    private final Source source;
    private final long start;
    private final ReadPath path;
    private final Map<Long, View> known = new HashMap<>();
    /** As this walk has found them. An object that many others point to is worked out only once. */
    private final Map<Long, View> changed = new HashMap<>();

    private final Set<Long> asked = new HashSet<>();
    private final List<CompletableFuture<View>> reads = new ArrayList<>();
    private final List<CompletableFuture<?>> awaited = new ArrayList<>();
    private int objects;

    interface Source {
        /** Reads from the cluster. */
        CompletableFuture<View> read(long id, ReadPath path);

        /** Null, unless a write to the object still waits for its value, or has failed to get it. */
        @Nullable
        CompletableFuture<?> unsettled(long id);

        /** The object as the transaction will leave it, given how it was read. Null if it is neither read nor new, or is unsettled. */
        @Nullable
        View changed(long id, @Nullable View read);
    }

    OwnChanges(Source source, long start, ReadPath path) {
        this.source = source;
        this.start = start;
        this.path = path;
    }

    CompletableFuture<View> read() {
        CompletableFuture<View> result = new CompletableFuture<>();
        walk(result);
        return result;
    }

    private void walk(CompletableFuture<View> result) {
        try {
            for (CompletableFuture<View> read : reads) read.join().forEach(view -> known.put(view.id(), view));
            reads.clear();
            awaited.forEach(CompletableFuture::join);
            awaited.clear();
            changed.clear();
            objects = 0;
            View root = visit(start, path);
            if (awaited.isEmpty()) result.complete(root);
        } catch (RuntimeException | Error failure) {
            result.completeExceptionally(failure);
        }
        if (result.isDone()) return;
        var unused = CompletableFuture.allOf(awaited.toArray(CompletableFuture[]::new))
                .whenComplete((all, failure) -> walk(result));
    }

    private @Nullable View visit(long id, ReadPath then) {
        View view = find(id, then);
        if (view == null) ask(id, then);
        return view;
    }

    private void ask(long id, ReadPath then) {
        if (known.containsKey(id)) {
            // It may have been settled just now.
            awaited.add(requireNonNullElseGet(source.unsettled(id), CompletableFuture::allOf));
        } else if (id != Refs.NULL && asked.add(id)) {
            CompletableFuture<View> read = source.read(id, then);
            reads.add(read);
            awaited.add(read);
        }
    }

    private @Nullable View find(long id, ReadPath then) {
        if (id == Refs.NULL) return null;
        if (objects++ > Limit.PATH_OBJECTS.max()) throw new BadArgumentException(Limit.PATH_OBJECTS.reached());
        View alone = changed.computeIfAbsent(id, first -> source.changed(id, known.get(id)));
        if (alone == null) return null;
        View view = alone.along(then);
        for (int index = 0; index < then.edges.length; index++) {
            ReadPath.Edge edge = then.edges[index];
            switch (edge.reach()) {
                case ONE -> {
                    if (edge.field() < view.refCount())
                        view.found(index, visit(view.getIdOrName(edge.field()), edge.then()));
                }
                case EACH -> {
                    List<@Nullable View> elements = view.beginEach(index).found;
                    for (int field = 0; field < Math.min(view.refCount(), edge.times()); field++)
                        elements.add(visit(view.getIdOrName(field), edge.then()));
                }
                case CHAIN -> follow(view.beginChain(index));
            }
        }
        return view;
    }

    private void follow(Chain chain) {
        for (long next = chain.next(); next != Refs.NULL; next = chain.next()) {
            View link = find(next, chain.edge.then());
            if (link == null) {
                ask(next, chain.edge.fromLink(chain.leftAfterNext()));
                return;
            }
            chain.add(link);
        }
    }
}
