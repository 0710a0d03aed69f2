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
import io.driftwood.wire.RequestPlace;

/** G9: about how many references some requests can cut, or bring for later ones to cut. No answer rests on it. */
final class CutEstimate {
    /** For what can't be told beforehand. */
    private static final long UNKNOWN = ObjectLayout.MAX_REFS;

    private static final int TARGET = Long.BYTES;
    private static final int FIELD = TARGET + Integer.BYTES;

    private CutEstimate() {}

    /** Their framing has been checked. */
    static long of(Reader requests, Heap heap) {
        Reader request = new Reader();
        long cuts = 0;
        try {
            while (requests.hasMore()) {
                RequestKind kind = RequestKind.read(request.slice(requests, requests.i32()));
                if (kind == RequestKind.BEHIND) {
                    RequestPlace.read(request);
                    kind = RequestKind.read(request);
                }
                if (kind != null) kind.skipHead(request);
                while (request.hasMore()) cuts += ofNextOp(request, heap);
            }
        } catch (MalformedException refusedWhenItIsApplied) {
            return UNKNOWN;
        }
        return cuts;
    }

    private static long ofNextOp(Reader in, Heap heap) {
        Op op = Op.read(in);
        return switch (op) {
            case ALLOCATE -> refsInImage(in);
            case SET_IMAGE -> Math.max(refsOf(in.i64(), heap), refsInImage(in));
            case MIGRATE -> {
                long target = in.i64();
                in.skip(in.remaining());
                yield refsOf(target, heap);
            }
            case PUTS -> {
                long refs = 0;
                while (in.hasMore()) {
                    in.skip(TARGET);
                    refs += refsInImage(in);
                }
                yield refs;
            }
            case SET_REF, SWAP_REF, CAS_REF, APPEND_REF, SET_ENTRY, SWAP_ENTRY -> {
                skipOperands(op, in);
                yield 1;
            }
            default -> {
                skipOperands(op, in);
                yield 0;
            }
        };
    }

    private static long refsOf(long target, Heap heap) {
        if (target == Refs.FOUND) return UNKNOWN;
        return heap.contains(target) ? ObjectLayout.refs(heap.header(Refs.slot(target))) : 0;
    }

    private static int refsInImage(Reader in) {
        int at = in.position();
        ObjectLayout.skip(in);
        return ObjectLayout.refs(Bytes.i64(in.array(), at));
    }

    private static void skipOperands(Op op, Reader in) {
        switch (op) {
            case IGNORE_CLAIMS -> {}
            case OPEN_CHANNEL -> in.skip(4);
            case READ, VISIT, LOCATE, GET_MOVE, REDEEM_TICKET -> in.skip(TARGET);
            case EXPECT_TYPE -> in.skip(TARGET + 2);
            case GET_REF, GET_LONG, GET_BYTES, RELEASE -> in.skip(FIELD);
            case SEND -> in.skip(TARGET + 8);
            case LEASE -> in.skip(TARGET + 10);
            case GROW, ACKNOWLEDGE, EXPECT_LEASE -> in.skip(TARGET + 12);
            case ISSUE_TICKET -> in.skip(TARGET + 16);
            case EXPECT_REF, EXPECT_LONG, SET_REF, SET_LONG, SWAP_REF, SWAP_LONG, ADD, APPEND_REF -> in.skip(FIELD + 8);
            case EXPECT_WITHIN, CAS_REF, CAS_LONG -> in.skip(FIELD + 16);
            case ADD_WITHIN -> in.skip(FIELD + 24);
            case EXPECT_BYTES, SET_BYTES, SWAP_BYTES -> skipAroundBytes(in, FIELD, 0);
            case CAS_BYTES -> {
                skipAroundBytes(in, FIELD, 0);
                skipAroundBytes(in, 0, 0);
            }
            case EXPECT_ENTRY, EXPECT_ENTRY_FITS -> skipAroundBytes(in, TARGET, 8);
            case SET_ENTRY, SWAP_ENTRY -> skipAroundBytes(in, TARGET, 9);
            case GET_ROOT -> skipAroundBytes(in, 0, 0);
            case LIST_ROOTS -> skipAroundBytes(in, 0, 4);
            case EXPECT_ROOT, SET_ROOT, SWAP_ROOT -> skipAroundBytes(in, 0, 8);
            case CAS_ROOT -> skipAroundBytes(in, 0, 16);
            case EXPECT_DELEGATED -> in.skip(16);
            case EXPECT_IMAGE -> {
                in.skip(TARGET);
                ObjectLayout.skip(in);
            }
            case FOLLOW, GET_ENTRY -> {
                if (op == Op.FOLLOW) in.skip(TARGET + 1);
                else skipAroundBytes(in, TARGET, 1);
                in.skip(PathLayout.EDGE_BYTES * in.u16());
            }
            default -> in.skip(in.remaining());
        }
    }

    private static void skipAroundBytes(Reader in, int before, int after) {
        in.skip(before);
        in.skip(in.count(1));
        in.skip(after);
    }
}
