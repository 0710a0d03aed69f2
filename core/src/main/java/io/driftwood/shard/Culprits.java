package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.TableSearch;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.Culprit.Part;
import io.driftwood.wire.activity.HotSpot;
import java.util.Arrays;

/**
 * Finds the object and the field that a request has conflicted on, or must wait for. It reads again the operation that the request had come
 * to, so those that succeed pay nothing. Every member finds the same, as it must, since the reply is recorded.
 */
final class Culprits {
    private final ShardState state;
    private final Heap heap;
    private final TableSearch tables;
    private final Reader op = new Reader();

    // A third of all commits may lose, so these are written over, and nothing is allocated.
    private final RequestFailure conflict = new RequestFailure(Outcome.CONFLICT, 0, 0);
    private final RequestFailure claimed = new RequestFailure(Outcome.CLAIMED, 0, 0);
    private final RequestFailure locked = new RequestFailure(Outcome.LOCKED, 0, 0, 0);

    // Of the latest.
    private long object;
    private int type;
    private Part part = Part.OBJECT;
    private int field;
    private boolean wasReadWhole;
    private int keyAt;
    private int keyLength;

    Culprits(ShardState state) {
        this.state = state;
        this.heap = state.heap;
        this.tables = new TableSearch(heap);
    }

    static boolean hasOne(Outcome outcome) {
        return outcome == Outcome.CONFLICT || outcome == Outcome.LOCKED || outcome == Outcome.CLAIMED;
    }

    /** Call it before the request is taken back. Returns what the program is to be told, which lasts until the next call. */
    RequestFailure blame(RequestFailure failure, Reader request) {
        object = switch (failure.outcome) {
            case LOCKED -> Bytes.i64(failure.detail, Long.BYTES);
            case CLAIMED -> state.claims.latestRefused();
            default -> Refs.NULL;
        };
        part = Refs.isName(object) ? Part.ROOT : Part.OBJECT;
        field = 0;
        wasReadWhole = false;
        keyLength = 0;
        try {
            readOperation(op.wrapFromMark(request), failure.outcome == Outcome.CONFLICT);
        } catch (MalformedException cutShort) {
            // It met a lock before it came to what is wrong with it.
        }
        type = heap.contains(object) ? heap.type(Refs.slot(object)) : Culprit.NO_TYPE;
        if (state.protocol < Culprit.SINCE_PROTOCOL) return failure;

        RequestFailure told =
                failure.outcome == Outcome.LOCKED ? locked : failure.outcome == Outcome.CLAIMED ? claimed : conflict;
        if (told == locked) System.arraycopy(failure.detail, 0, told.detail, 0, Long.BYTES);
        latest().put(told.detail, told.detail.length - Culprit.BYTES);
        return told;
    }

    Culprit latest() {
        return new Culprit(object, type, part, field, wasReadWhole);
    }

    /** Its key, or its root's name. The request must still be there. */
    byte[] latestKey() {
        return keyLength == 0
                ? new byte[0]
                : Arrays.copyOfRange(op.array(), keyAt, keyAt + Math.min(keyLength, HotSpot.MAX_KEY_BYTES));
    }

    /** A lock or a claim may be on another object than the operation's, such as one along its path. Then it says nothing more. */
    private void readOperation(Reader in, boolean isConflict) {
        if (RequestKind.read(in) != null) return;
        Op code = Op.read(in);
        switch (code) {
            case EXPECT_ROOT, GET_ROOT, SET_ROOT, SWAP_ROOT, CAS_ROOT -> {
                int length = in.i32();
                int at = in.skip(length);
                long root = Refs.claimOnRoot(Arrays.copyOfRange(in.array(), at, at + length));
                if (isConflict) object = root;
                if (object == root) noteKey(Part.ROOT, at, length);
            }
            default -> {
                long target = in.i64();
                if (isConflict && !Refs.isName(target)) object = target;
                if (object == target && heap.contains(target)) readPart(code, in);
            }
        }
    }

    private void readPart(Op code, Reader in) {
        switch (code) {
            case EXPECT_REF, GET_REF, SET_REF, SWAP_REF, CAS_REF -> note(Part.REF, in.i32());
            case EXPECT_LONG, EXPECT_WITHIN, GET_LONG, SET_LONG, SWAP_LONG, CAS_LONG, ADD, ADD_WITHIN, APPEND_REF ->
                note(Part.LONG, in.i32());
            case EXPECT_BYTES, GET_BYTES, SET_BYTES, SWAP_BYTES, CAS_BYTES -> note(Part.BYTES, in.i32());
            case EXPECT_ENTRY, EXPECT_ENTRY_FITS, GET_ENTRY, SET_ENTRY, SWAP_ENTRY -> {
                int length = in.i32();
                noteKey(Part.KEY, in.skip(length), length);
                field = TableLayout.hash(in.array(), keyAt, length);
            }
            case EXPECT_IMAGE -> {
                wasReadWhole = true;
                int at = in.position();
                ObjectLayout.skip(in);
                noteFirstChange(Refs.slot(object), in.array(), at);
            }
            case READ, FOLLOW -> wasReadWhole = true;
            default -> {}
        }
    }

    private void note(Part row, int index) {
        part = row;
        field = index;
    }

    private void noteKey(Part kind, int at, int length) {
        part = kind;
        keyAt = at;
        keyLength = length;
    }

    /** It looks at no more than the request has brought. A table's fields shift, and so mean nothing. */
    private void noteFirstChange(int slot, byte[] image, int at) {
        long then = Bytes.i64(image, at);
        long now = heap.header(slot);
        boolean isBTreeNode = ObjectLayout.type(now) >= ObjectLayout.FIRST_RESERVED_TYPE
                && ObjectLayout.type(now) < ObjectLayout.FIRST_DECLARED_TYPE
                && TableLayout.isTable(now);
        if (isBTreeNode || ObjectLayout.type(now) > ObjectLayout.MAX_USER_TYPE) return;
        for (int i = 0, end = Math.min(ObjectLayout.refs(then), ObjectLayout.refs(now)); i < end; i++) {
            if (heap.getRef(slot, i) == Bytes.i64(image, at + ObjectLayout.refOffset(i))) continue;
            note(Part.REF, i);
            return;
        }
        for (int i = 0, end = Math.min(ObjectLayout.longs(then), ObjectLayout.longs(now)); i < end; i++) {
            if (heap.getLong(slot, i) == Bytes.i64(image, at + ObjectLayout.longOffset(then, i))) continue;
            note(Part.LONG, i);
            return;
        }
        for (int i = 0, end = Math.min(ObjectLayout.blobs(then), ObjectLayout.blobs(now)); i < end; i++) {
            int from = ObjectLayout.blobOffset(image, at, i);
            if (tables.isBlob(slot, i, image, at + from, ObjectLayout.blobOffset(image, at, i + 1) - from)) continue;
            note(Part.BYTES, i);
            return;
        }
    }
}
