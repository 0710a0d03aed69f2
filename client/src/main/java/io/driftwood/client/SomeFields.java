package io.driftwood.client;

import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a read of one field asks for. A record's component can take a reference and bytes, so there may be one of each kind. The answer is
 * made into an image in which every other field is empty, and which only the code that asked may see.
 *
 * @param type what the object's must be, or {@link #NONE} for any
 */
record SomeFields(int type, int refField, int longField, int bytesField) {
    static final int NONE = -1;

    static SomeFields ref(int field) {
        return new SomeFields(NONE, checked(field), NONE, NONE);
    }

    static SomeFields number(int field) {
        return new SomeFields(NONE, NONE, checked(field), NONE);
    }

    static SomeFields bytes(int field) {
        return new SomeFields(NONE, NONE, NONE, checked(field));
    }

    static int checked(int field) {
        if (field < 0) throw new BadArgumentException("there is no field " + field);
        return field;
    }

    void ask(long object, Request request) {
        if (type != NONE) begin(Op.EXPECT_TYPE, object, request).ops.u16(type);
        if (refField != NONE) begin(Op.GET_REF, object, request).ops.i32(refField);
        if (longField != NONE) begin(Op.GET_LONG, object, request).ops.i32(longField);
        if (bytesField != NONE) begin(Op.GET_BYTES, object, request).ops.i32(bytesField);
    }

    private static Request begin(Op op, long object, Request request) {
        request.op(op);
        request.ref(object, Request.Use.TARGET);
        return request;
    }

    byte[] imageOf(Reader answer) {
        long ref = refField == NONE ? 0 : answer.i64();
        long number = longField == NONE ? 0 : answer.i64();
        int length = bytesField == NONE ? 0 : answer.i32();
        int at = answer.skip(length);
        long header = ObjectLayout.header(Math.max(0, type), refField + 1, longField + 1, bytesField + 1);
        byte[] image = new byte[ObjectLayout.dataOffset(header) + length];
        Bytes.putI64(image, 0, header);
        if (refField != NONE) Bytes.putI64(image, ObjectLayout.refOffset(refField), ref);
        if (longField != NONE) Bytes.putI64(image, ObjectLayout.longOffset(header, longField), number);
        if (bytesField != NONE) Bytes.putI32(image, ObjectLayout.endOffset(header, bytesField), length);
        System.arraycopy(answer.array(), at, image, ObjectLayout.dataOffset(header), length);
        return image;
    }

    /** For one that asks for a reference alone. */
    byte[] imageOfLink(long target) {
        byte[] answer = new byte[Long.BYTES];
        Bytes.putI64(answer, 0, target);
        return imageOf(Reader.of(answer));
    }

    /** A type never changes, so it needs none. */
    void forEachGuard(View read, Consumer<Access> guard) {
        long id = read.id();
        if (refField != NONE) guard.accept(new Access.ExpectRef(id, refField, read.getId(refField)));
        if (longField != NONE) guard.accept(new Access.ExpectLong(id, longField, read.getLong(longField)));
        if (bytesField != NONE) guard.accept(new Access.ExpectBytes(id, bytesField, read.getBytes(bytesField)));
    }

    ClaimedUse use() {
        return longField == NONE ? ClaimedUse.READ_NO_LONG : ClaimedUse.readOf(longField);
    }

    /** What such a write makes of one field can depend on the others. */
    static boolean isReshaping(Access write) {
        return write instanceof Access.SetImage || write instanceof Access.PutEntry || write instanceof Access.Append;
    }

    /** What a write does to these fields alone. Null if it does nothing to them, or that depends on the others. */
    @Nullable
    Access as(Access write) {
        if (write instanceof Access.Append append && append.counter() == longField && refField == NONE)
            return new Access.Add(append.object(), longField, 1, Long.MIN_VALUE, Long.MAX_VALUE);
        return areChangedBy(write) ? write : null;
    }

    boolean areChangedBy(Access write) {
        if (write instanceof Access.SetRef set) return set.field() == refField;
        if (write instanceof Access.SetLong set) return set.field() == longField;
        if (write instanceof Access.Add add) return add.field() == longField;
        return write instanceof Access.SetBytes set && set.field() == bytesField;
    }
}
