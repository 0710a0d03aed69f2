package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Results;
import io.driftwood.shard.access.Shapes;
import io.driftwood.shard.commit.HomeCopies;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.HashSet;
import java.util.Set;

/**
 * Runs {@link Op#FOLLOW}: writes out all that a path leads to without leaving the shard and its {@link HomeCopies}.
 *
 * <p>An object is known by a <i>place</i>: the slot of the one that the path begins at, and for any that it finds the
 * complement of its image's offset in the reply, which is quicker to read than the heap.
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
    private byte[] path = NO_PATH;
    private FrameKind frame = FrameKind.READ;
    private int objects;
    private boolean passesOn;

    final PassedOn passedOn = new PassedOn();

    PathWalker(ShardState state, Results results) {
        this.state = state;
        this.heap = state.heap;
        this.results = results;
    }

    /** @param in at the path */
    void walk(int slot, Reader in, FrameKind frame, boolean passesOn) {
        int first = PathLayout.skip(in);
        this.frame = frame;
        this.passesOn = passesOn && frame != FrameKind.WRITE;
        objects = 0;
        path = in.array();
        try {
            followEdges(heap.refAt(slot), slot, first, in.position());
        } finally {
            path = NO_PATH;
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

    private void followEdges(long object, int from, int first, int end) {
        for (int edge = first; edge < end; edge = PathLayout.end(path, edge)) {
            int field = PathLayout.field(path, edge);
            if (field == PathLayout.EACH) followEach(from, edge);
            else if (PathLayout.times(path, edge) == 1) step(writeRef(from, field), edge);
            else followChain(object, from, field, edge);
        }
    }

    private void followEach(int from, int edge) {
        int count = Math.min(refCount(from), PathLayout.times(path, edge));
        results.plain().u16(count);
        for (int field = 0; field < count; field++) step(writeRef(from, field), edge);
    }

    private void followChain(long object, int start, int field, int edge) {
        Set<Long> links = new HashSet<>();
        links.add(object);
        int link = start;
        for (int left = PathLayout.times(path, edge); left > 0 && link != ABSENT; left--) {
            long next = writeRef(link, field);
            link = links.add(next) ? step(next, edge) : absent();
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
    private int step(long ref, int edge) {
        if (isLeftForLater(ref, edge)) return absent();
        int place = heap.contains(ref) ? show(ref) : showCopy(ref);
        if (place == ABSENT) {
            if (passesOn && ref != Refs.NULL && !heap.isLocal(ref) && PathLayout.isImmutable(path, edge))
                passedOn.add(ref, path, edge + PathLayout.EDGE_BYTES, PathLayout.end(path, edge));
            return ABSENT;
        }
        if (++objects > MAX_OBJECTS) throw new RequestFailure(Limit.PATH_OBJECTS.reached());
        followEdges(ref, place, edge + PathLayout.EDGE_BYTES, PathLayout.end(path, edge));
        return place;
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
        image(slot, header);
        return ~replyAt;
    }

    /** What a program may see of an object. */
    void image(int slot) {
        image(slot, heap.header(slot));
    }

    private void image(int slot, long header) {
        if (state.locks.hasAdds()) state.locks.checkNoAdds(heap.refAt(slot), LockTable.ALL_LONGS);
        if (ObjectLayout.type(header) == ObjectLayout.CHANNEL) state.channels.writePublicImage(slot, results.plain());
        else results.image(slot);
    }

    /** X15. What the image points to on this shard was exported when it was posted (L1). */
    private int showCopy(long ref) {
        HomeCopies copies = state.outbox.copies();
        if (frame == FrameKind.WRITE || copies == null || ref == Refs.NULL || heap.isLocal(ref)) return absent();
        int replyAt = results.plain().bool(true).length();
        if (copies.show(ref, results.plain())) return ~replyAt;
        results.plain().truncate(replyAt - 1);
        return absent();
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
