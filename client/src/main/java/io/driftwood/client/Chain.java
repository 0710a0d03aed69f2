package io.driftwood.client;

import io.driftwood.wire.Refs;
import java.util.HashSet;
import java.util.Set;

/** A chain that is being followed, which may cross shards many times. This decides where it ends. */
final class Chain {
    final ReadPath.Edge edge;
    final Followed<View> links = new Followed<>(8);
    private final Set<Long> passed = new HashSet<>();
    private View last;

    Chain(View start, ReadPath.Edge edge) {
        this.edge = edge;
        last = start;
        passed.add(start.idOrName());
    }

    /** The next link to read, or NULL at the end, at the bound, or once around a ring. */
    long next() {
        long next = edge.field() < last.refCount() ? last.getIdOrName(edge.field()) : Refs.NULL;
        if (next == Refs.NULL || passed.contains(next)) return Refs.NULL;
        links.reachedBound = links.size() == edge.times();
        return links.reachedBound ? Refs.NULL : next;
    }

    /** How many links may follow the next. */
    int leftAfterNext() {
        return edge.times() - links.size() - 1;
    }

    void add(View link) {
        last = link;
        passed.add(link.idOrName());
        links.found.add(link);
    }
}
