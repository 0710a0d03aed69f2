package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.PathLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.message.DeliverMessage;
import io.driftwood.wire.message.DeliveryKind;

/**
 * Pulls into the cache what some requests are about to touch. Run one by one, a request waits for memory twice at every
 * edge, for the slot and then the body. Here all the requests take each step together, so that their waits overlap:
 * group prefetching, as in Chen et al.'s hash joins. It changes nothing, and may guess wrong or give up.
 */
final class Prefetcher {
    private static final int MAX_OBJECTS = 2048;
    private static final int MAX_ELEMENTS = 64;
    private static final byte[] NO_BYTES = {};

    private final Heap heap;
    private final Reader in = new Reader();

    /** The objects that will be visited, breadth first, and for each the range of a path that goes on from it. */
    private final long[] refs = new long[MAX_OBJECTS];

    private final int[] pathStarts = new int[MAX_OBJECTS];
    private final int[] pathEnds = new int[MAX_OBJECTS];

    /** For each, a reference field that will be used, or 0. */
    private final int[] refFields = new int[MAX_OBJECTS];

    private final long[] step = new long[MAX_OBJECTS];
    private final int[] stepFields = new int[MAX_OBJECTS];
    private int count;

    /** What the paths lie in. All the frames that are fetched together share it. */
    private byte[] paths = NO_BYTES;

    Prefetcher(Heap heap) {
        this.heap = heap;
    }

    /** Notes the requests that follow so many bytes at the head of a frame. Their framing has been checked. */
    void add(Reader frame, int headBytes) {
        for (frame.skip(headBytes); frame.hasMore() && count < MAX_OBJECTS; ) {
            try {
                addRequest(in.slice(frame, frame.i32()));
            } catch (MalformedException e) {
                return;
            }
        }
    }

    private void addRequest(Reader request) {
        RequestKind kind = RequestKind.read(request);
        if (kind != null) kind.skipHead(request);
        while (request.hasMore()) {
            switch (Op.read(request)) {
                case READ, VISIT -> note(request.i64());
                case FOLLOW -> addPath(request);
                case ALLOCATE -> addImage(request);
                case SET_IMAGE -> {
                    note(request.i64());
                    addImage(request);
                }
                case PUTS -> addPuts(request);
                case GET_REF -> addRefField(request, 0);
                case SET_REF, SWAP_REF, EXPECT_REF -> addRefField(request, 8);
                case CAS_REF -> addRefField(request, 16);
                case GET_LONG, GET_BYTES -> addTarget(request, 4);
                case SET_LONG, SWAP_LONG, ADD, APPEND_REF, EXPECT_LONG -> addTarget(request, 12);
                case EXPECT_IMAGE -> {
                    note(request.i64());
                    ObjectLayout.skip(request);
                }
                case EXPECT_TYPE -> addTarget(request, 2);
                case CAS_LONG -> addTarget(request, 20);
                case ADD_WITHIN -> addTarget(request, 28);
                case SET_BYTES,
                        EXPECT_BYTES,
                        SWAP_BYTES,
                        CAS_BYTES,
                        GROW,
                        SEND,
                        LEASE,
                        ACKNOWLEDGE,
                        GET_ENTRY,
                        EXPECT_ENTRY,
                        EXPECT_ENTRY_FITS,
                        SET_ENTRY,
                        SWAP_ENTRY -> addTarget(request, request.remaining() - 8);
                default -> request.skip(request.remaining());
            }
        }
    }

    private void addPuts(Reader request) {
        while (request.hasMore() && count < MAX_OBJECTS) {
            note(request.i64());
            addImage(request);
        }
    }

    /** Notes the blanks that the body of a DELIVER frame will fill. It has been checked. */
    void addDeliveries(Reader body) {
        for (DeliverMessage.read(body); body.hasMore() && count < MAX_OBJECTS; ) {
            int at = body.position();
            if (DeliveryKind.skip(body) == DeliveryKind.OBJECT) note(Bytes.i64(body.array(), at + 1));
        }
    }

    private void addTarget(Reader request, int bytesAfter) {
        note(request.i64());
        request.skip(bytesAfter);
    }

    private void addRefField(Reader request, int bytesAfter) {
        note(request.i64(), request.i32(), 0, 0);
        request.skip(bytesAfter);
    }

    /** The references that it stores will be checked. */
    private void addImage(Reader request) {
        int at = request.position();
        ObjectLayout.skip(request);
        int stored = ObjectLayout.refs(Bytes.i64(request.array(), at));
        for (int field = 0; field < stored; field++)
            note(Bytes.i64(request.array(), at + ObjectLayout.refOffset(field)));
    }

    private void addPath(Reader request) {
        long target = request.i64();
        request.skip(1);
        int first = PathLayout.skip(request);
        if (paths == NO_BYTES) paths = request.array();
        if (paths == request.array()) notePath(target, first, request.position());
    }

    private void note(long ref) {
        note(ref, 0, 0, 0);
    }

    private void notePath(long ref, int pathStart, int pathEnd) {
        note(ref, pathStart < pathEnd ? PathLayout.field(paths, pathStart) : 0, pathStart, pathEnd);
    }

    private void note(long ref, int refField, int pathStart, int pathEnd) {
        if (!heap.isLocal(ref) || count == MAX_OBJECTS) return;
        refFields[count] = refField;
        pathStarts[count] = pathStart;
        pathEnds[count] = pathEnd;
        refs[count++] = ref;
    }

    /** Fetches all that has been noted, and forgets it. */
    void fetch() {
        for (int next = 0; next < count; ) {
            int depthEnd = count;
            System.arraycopy(refs, next, step, 0, depthEnd - next);
            System.arraycopy(refFields, next, stepFields, 0, depthEnd - next);
            heap.fetch(step, stepFields, depthEnd - next);
            for (; next < depthEnd; next++) if (pathStarts[next] < pathEnds[next]) noteEdges(next);
        }
        count = 0;
        paths = NO_BYTES;
    }

    /** Of a chain, only the first link. */
    private void noteEdges(int object) {
        if (!heap.contains(refs[object])) return;
        int slot = Refs.slot(refs[object]);
        int fields = ObjectLayout.refs(heap.header(slot));
        for (int edge = pathStarts[object]; edge < pathEnds[object]; edge = PathLayout.end(paths, edge)) {
            int field = PathLayout.field(paths, edge);
            int last = Math.min(fields - 1, field == PathLayout.EACH ? MAX_ELEMENTS - 1 : field);
            for (int each = Math.max(0, field); each <= last && count < MAX_OBJECTS; each++)
                notePath(heap.getRef(slot, each), edge + PathLayout.EDGE_BYTES, PathLayout.end(paths, edge));
        }
    }
}
