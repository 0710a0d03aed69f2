package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Results;
import io.driftwood.shard.access.Shapes;
import io.driftwood.shard.commit.BundleWalker;
import io.driftwood.shard.commit.HomeCopies;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Op#FOLLOW}: writes out all that a path leads to without leaving the shard and its {@link HomeCopies}.
 *
 * <p>An object is known by a <i>place</i>: the slot of the one that the path begins at, and for any that it finds the
 * complement of its image's offset in the reply, which is quicker to read than the heap. Each step also knows the bundle of
 * copies that the path has come through, if any, and looks there first.
 */
final class PathWalker {
    private static final int ABSENT = Integer.MIN_VALUE;
    private static final int MAX_OBJECTS = Limit.PATH_OBJECTS.max();
    private static final byte[] NO_PATH = {};
    /** What all of a path's plain edges take if their objects are left out. */
    private static final int BARE_EDGES_BYTES = Limit.PATH_EDGES.max() * (Long.BYTES + 1);

    private final ShardState state;
    private final Heap heap;
    private final Results results;
    private final BundleWalker bundles;
    private byte[] path = NO_PATH;
    private FrameKind frame = FrameKind.READ;
    /** Null if the request may not be shown any. */
    private @Nullable HomeCopies copies;

    private int objects;
    // Edges to other shards, which have led to copies or have not.
    private int hits;
    private int misses;
    /** That of the object to which the latest step led. */
    private long lastBundle = HomeCopies.NONE;

    private boolean passesOn;

    final PassedOn passedOn = new PassedOn();

    PathWalker(ShardState state, Results results) {
        this.state = state;
        this.heap = state.heap;
        this.results = results;
        this.bundles = new BundleWalker(heap, results);
    }

    /** @param in at the path */
    void walk(int slot, Reader in, FrameKind frame, boolean passesOn) {
        int first = PathLayout.skip(in);
        this.frame = frame;
        this.passesOn = passesOn && frame != FrameKind.WRITE;
        objects = 0;
        path = in.array();
        // X4: followers have no copies, and must give the same reply.
        HomeCopies usable = frame == FrameKind.WRITE ? null : state.outbox.copies();
        copies = usable;
        hits = 0;
        misses = 0;
        try {
            long ref = heap.refAt(slot);
            followEdges(ref, slot, bundleBelow(ref, heap.header(slot)), first, in.position());
        } finally {
            if (usable != null) usable.counts.add(hits, misses);
            path = NO_PATH;
            copies = null;
        }
    }

    /** As the end of an edge, an object that has been found in some other way, and then a path from it. */
    void walkFrom(long ref, boolean isShown, Reader in, FrameKind frame) {
        this.frame = frame;
        results.ref(ref);
        int place = isShown && heap.contains(ref) ? show(ref) : absent();
        if (place == ABSENT) PathLayout.skip(in);
        else walk(Refs.slot(ref), in, frame, false);
    }

    private void followEdges(long object, int from, long bundle, int first, int end) {
        for (int edge = first; edge < end; edge = PathLayout.end(path, edge)) {
            int field = PathLayout.field(path, edge);
            if (field == PathLayout.EACH) followEach(from, bundle, edge);
            else if (PathLayout.times(path, edge) == 1) step(writeRef(from, field), bundle, edge);
            else followChain(object, from, bundle, field, edge);
        }
    }

    private void followEach(int from, long bundle, int edge) {
        int count = Math.min(refCount(from), PathLayout.times(path, edge));
        results.plain().u16(count);
        for (int field = 0; field < count; field++) step(writeRef(from, field), bundle, edge);
    }

    private void followChain(long object, int start, long bundle, int field, int edge) {
        Set<Long> links = new HashSet<>();
        links.add(object);
        int link = start;
        for (int left = PathLayout.times(path, edge); left > 0 && link != ABSENT; left--) {
            long next = writeRef(link, field);
            link = links.add(next) ? step(next, bundle, edge) : absent();
            bundle = lastBundle;
        }
    }

    /** Writes out a field. If its holder's image is in the reply, it is lent or exported already (L2, L1). */
    private long writeRef(int holder, int field) {
        long ref = ref(holder, field);
        results.checkSize();
        if (holder >= 0) results.ref(ref);
        else results.plain().i64(ref);
        return ref;
    }

    /** Writes out one object and what the edge's subtree leads to from it. Returns its place. */
    private int step(long ref, long outer, int edge) {
        if (isLeftForLater(ref, edge)) return absent();
        int below = edge + PathLayout.EDGE_BYTES;
        int end = PathLayout.end(path, edge);
        long bundle = outer;
        int place = showCopy(bundle, ref);
        if (place == ABSENT) {
            boolean isLookedUp = copies != null && mayBeHead(heap, ref, path, edge);
            bundle = isLookedUp ? find(ref) : HomeCopies.NONE;
            int headAt = results.plain().length() + 1;
            if (bundle != HomeCopies.NONE && showsAll(bundle, ref, edge)) return ~headAt;
            place = showCopy(bundle, ref);
            if (place == ABSENT) place = heap.find(ref) ? show(ref) : missing(ref, edge);
            if (place == ABSENT) return ABSENT;
            if (!isLookedUp && below < end) bundle = bundleBelow(ref, Bytes.i64(reply(), ~place));
        }
        count(1);
        if (below < end) followEdges(ref, place, bundle, below, end);
        lastBundle = bundle;
        return place;
    }

    private boolean showsAll(long bundle, long head, int edge) {
        if (copies == null || !results.wouldFit(BundleWalker.MAX_BYTES + 2 * BARE_EDGES_BYTES)) return false;
        int shown = bundles.walk(copies, bundle, head, path, edge);
        count(shown);
        lastBundle = bundle;
        return shown > 0;
    }

    private void count(int shown) {
        objects += shown;
        if (objects > MAX_OBJECTS) throw new RequestFailure(Limit.PATH_OBJECTS.reached());
    }

    /** Whether to look for the end of this edge among the heads of bundles, before the heap is touched. */
    static boolean mayBeHead(Heap heap, long ref, byte[] path, int edge) {
        boolean goesOn = PathLayout.end(path, edge) > edge + PathLayout.EDGE_BYTES;
        return (goesOn && PathLayout.isImmutable(path, edge)) ? ref != Refs.NULL : isRemote(heap, ref);
    }

    private static boolean isRemote(Heap heap, long ref) {
        return !heap.isLocal(ref) && ref != Refs.NULL;
    }

    /** For an object that has been found in the heap. */
    private long bundleBelow(long ref, long header) {
        return ObjectLayout.isImmutable(header) ? find(ref) : HomeCopies.NONE;
    }

    private long find(long head) {
        return copies == null ? HomeCopies.NONE : copies.find(head);
    }

    private int missing(long ref, int edge) {
        if (isRemote(heap, ref)) {
            misses++;
            if (passesOn && PathLayout.isImmutable(path, edge))
                passedOn.add(ref, path, edge + PathLayout.EDGE_BYTES, PathLayout.end(path, edge));
        }
        return absent();
    }

    /**
     * A record and its lists may each fit in a reply, and not all together. An immutable object at the end of a path is the same
     * whenever it is read, so the program can ask for it next, as if it were on another shard.
     */
    private boolean isLeftForLater(long ref, int edge) {
        if (results.wouldFit(ObjectLayout.MAX_BYTES + BARE_EDGES_BYTES)) return false;
        boolean isPlainEnd =
                PathLayout.times(path, edge) == 1 && PathLayout.end(path, edge) == edge + PathLayout.EDGE_BYTES;
        if (!isPlainEnd || frame == FrameKind.WRITE || !heap.contains(ref)) return false;
        int slot = Refs.slot(ref);
        return ObjectLayout.isImmutable(heap.header(slot))
                && !results.wouldFit(heap.imageBytes(slot) + BARE_EDGES_BYTES);
    }

    private int show(long ref) {
        int slot = Refs.slot(ref);
        long header = heap.header(slot);
        // I2: a later leader may have changed anything else.
        if (frame == FrameKind.IMMUTABLE_READ && !ObjectLayout.isImmutable(header)) return absent();
        // The whole request waits. Were this object left out, it would be read at another instant than the rest.
        state.mutator.checkSettled(ref, ObjectLayout.type(header));
        if (!Mutator.isReadable(ObjectLayout.type(header))) return absent();
        int replyAt = results.plain().bool(true).length();
        image(slot, header, false);
        return ~replyAt;
    }

    /** What a program may see of an object. */
    void image(int slot, boolean skipsAdds) {
        image(slot, heap.header(slot), skipsAdds);
    }

    private void image(int slot, long header, boolean skipsAdds) {
        if (!skipsAdds && state.locks.hasAdds()) state.locks.checkNoAdds(heap.refAt(slot), LockTable.ALL_LONGS);
        if (ObjectLayout.type(header) == ObjectLayout.CHANNEL) state.channels.writePublicImage(slot, results.plain());
        else results.image(slot);
    }

    /** X15. It writes nothing if the bundle has no such copy. */
    private int showCopy(long bundle, long ref) {
        Writer out = results.plain();
        int imageAt = out.length() + 1;
        if (bundle == HomeCopies.NONE || copies == null || !copies.show(bundle, ref, out)) return ABSENT;
        if (!copies.isExported(bundle)) results.imageWritten(imageAt);
        hits += 1 - heap.localBit(ref);
        return ~imageAt;
    }

    private int absent() {
        results.plain().bool(false);
        return ABSENT;
    }

    private int refCount(int place) {
        return Shapes.visibleRefs(place >= 0 ? heap.header(place) : Bytes.i64(reply(), ~place));
    }

    private long ref(int place, int field) {
        if (field >= refCount(place)) return Refs.NULL;
        return place >= 0 ? heap.getRef(place, field) : Bytes.i64(reply(), ~place + ObjectLayout.refOffset(field));
    }

    private byte[] reply() {
        return results.plain().array();
    }
}
