package io.driftwood.shard.commit;

import io.driftwood.gc.EdgeWriter;
import io.driftwood.heap.Heap;
import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;

final class PlainChanges {
    private static final int EXPECT_REF = Op.EXPECT_REF.code();
    private static final int EXPECT_LONG = Op.EXPECT_LONG.code();
    private static final int EXPECT_IMAGE = Op.EXPECT_IMAGE.code();
    private static final int SET_REF = Op.SET_REF.code();
    private static final int PUTS = Op.PUTS.code();
    private final Heap heap;
    private final Mutator mutator;
    private final LockTable locks;
    private final ClaimTable claims;
    private final EdgeWriter edges;
    int eSlot, eField; long eValue;

    PlainChanges(ShardParts parts) {
        heap = parts.heap(); mutator = parts.mutator(); locks = parts.locks(); claims = parts.claims(); edges = parts.collector().edges();
    }

    int judge(Reader in) {
        if (locks.preparedCount() > 0 || !claims.isEmpty() || mutator.isReadOnly()) return -1;
        byte[] b = in.array();
        int at = in.position() + 1, end = in.position() + in.remaining();
        long object = 0, header = 0; int slot = 0; eField = -1;
        while (at < end) {
            int op = b[at++];
            if (op == PUTS) break;
            if (end - at < 20 || eField >= 0) return -1;
            long target = Bytes.i64(b, at);
            if (target != object || object == 0) {
                if (!heap.find(target)) return -1;
                object = target; slot = Refs.slot(target); header = heap.header(slot);
                if (ObjectLayout.type(header) > ObjectLayout.MAX_USER_TYPE) return -1;
            }
            if (op == EXPECT_IMAGE) {
                int size = heap.imageBytes(slot);
                if (size > end - at - 8 || Bytes.i64(b, at + 8) != header || ObjectLayout.blobs(header) > 0) return -1;
                if (!heap.hasImage(slot, b, at + 8, size)) return 0;
                at += 8 + size;
                continue;
            }
            int field = Bytes.i32(b, at + 8);
            long value = Bytes.i64(b, at + 12);
            at += 20;
            if (field < 0 || field >= ObjectLayout.refs(header)) return -1;
            if (op == EXPECT_REF) { if (heap.getRef(slot, field) != value) return 0; }
            else if (op == SET_REF && !ObjectLayout.isImmutable(header) && !heap.isFrozen(slot)) { eSlot = slot; eField = field; eValue = mutator.storable(value); }
            else return -1;
        }
        if (eField < 0) return -1;
        in.skip(at - in.position());
        return 1;
    }

    void apply() { if (heap.getRef(eSlot, eField) != eValue) edges.setRef(eSlot, eField, eValue); }
}
