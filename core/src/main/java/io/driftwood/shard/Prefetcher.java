package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;

/**
 * Pulls into the cache what some requests are about to touch. Run one by one, a request waits for memory twice at every
 * edge, for the slot and then the body. Here all the requests take each step together, so that their waits overlap:
 * group prefetching, as in Chen et al.'s hash joins. It changes nothing, and may guess wrong or give up.
 */
final class Prefetcher {
    private static final int MAX_OBJECTS = 2048;
    private static final int MAX_DEPTH = 8;

    private final Heap heap;
    private final Reader in = new Reader();

    /** The objects that will be visited. One that is reached by an edge has no reference until its parent is read. */
    private final long[] refs = new long[MAX_OBJECTS];

    private final short[] parents = new short[MAX_OBJECTS];
    private final int[] fields = new int[MAX_OBJECTS];
    private final byte[] depths = new byte[MAX_OBJECTS];

    /** Those of each depth are linked, from {@link #firstAtDepth}. Number 0 is not used, and ends a list. */
    private final short[] nextAtDepth = new short[MAX_OBJECTS];

    private final short[] firstAtDepth = new short[MAX_DEPTH];
    private int count = 1;
    private final short[] visits = new short[64];
    private final long[] step = new long[MAX_OBJECTS];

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
        for (int visited = 0; request.hasMore() && visited < visits.length; ) {
            Op op = Op.read(request);
            switch (op) {
                case READ, VISIT -> visits[visited++] = note(request.i64());
                case FOLLOW -> {
                    int from = request.u16();
                    if (from >= visited) return;
                    visits[visited++] = note(visits[from], request.i32());
                }
                case ALLOCATE -> addImage(request);
                case FILL, POST -> {
                    note(request.i64());
                    addImage(request);
                }
                case GET_REF, GET_LONG, GET_BYTES -> addTarget(request, 4);
                case SET_REF, SET_LONG, SWAP_REF, SWAP_LONG, ADD, EXPECT_REF, EXPECT_LONG -> addTarget(request, 12);
                case EXPECT_IMAGE -> {
                    note(request.i64());
                    ObjectLayout.skip(request);
                }
                case EXPECT_TYPE -> addTarget(request, 2);
                case CAS_REF, CAS_LONG -> addTarget(request, 20);
                case SET_BYTES, SWAP_BYTES, CAS_BYTES, GROW, SEND, TAKE -> addTarget(request, request.remaining() - 8);
                default -> request.skip(request.remaining());
            }
        }
    }

    private void addTarget(Reader request, int bytesAfter) {
        note(request.i64());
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

    private short note(long ref) {
        if (!heap.isLocal(ref) || count == MAX_OBJECTS) return 0;
        refs[count] = ref;
        return link(0);
    }

    private short note(short parent, int field) {
        if (parent == 0 || depths[parent] == MAX_DEPTH - 1 || field < 0 || count == MAX_OBJECTS) return 0;
        parents[count] = parent;
        fields[count] = field;
        return link(depths[parent] + 1);
    }

    private short link(int depth) {
        depths[count] = (byte) depth;
        nextAtDepth[count] = firstAtDepth[depth];
        firstAtDepth[depth] = (short) count;
        return (short) count++;
    }

    /** Fetches all that has been noted, and forgets it. */
    void fetch() {
        for (int depth = 0; depth < MAX_DEPTH && firstAtDepth[depth] != 0; depth++) {
            int width = 0;
            for (int each = firstAtDepth[depth]; each != 0; each = nextAtDepth[each]) {
                if (depth > 0) refs[each] = edge(refs[parents[each]], fields[each]);
                step[width++] = refs[each];
            }
            firstAtDepth[depth] = 0;
            heap.fetch(step, width);
        }
        count = 1;
    }

    private long edge(long parent, int field) {
        if (!heap.contains(parent)) return Refs.NULL;
        int slot = Refs.slot(parent);
        return field < ObjectLayout.refs(heap.header(slot)) ? heap.getRef(slot, field) : Refs.NULL;
    }
}
