package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Writer;

/** What a write will make of an object, so that a transaction can read its own changes. */
final class Images {
    private Images() {}

    /** The image itself stays as it is. */
    static byte[] after(Access write, byte[] image) {
        long header = Bytes.i64(image, 0);
        if (ObjectLayout.isImmutable(header)) throw new BadArgumentException("the object is immutable");
        Writer out = new Writer(image.length);
        if (write instanceof Access.SetRef set) {
            int field = View.checkField(set.field(), ObjectLayout.refs(header), "reference");
            Bytes.putI64(out.raw(image, 0, image.length).array(), ObjectLayout.refOffset(field), set.stored());
        } else if (write instanceof Access.SetLong set) {
            int field = View.checkField(set.field(), ObjectLayout.longs(header), "long");
            Bytes.putI64(out.raw(image, 0, image.length).array(), ObjectLayout.longOffset(header, field), set.value());
        } else if (write instanceof Access.SetBytes set) {
            int field = View.checkField(set.field(), ObjectLayout.blobs(header), "byte");
            ObjectLayout.writeWithBlob(image, field, set.value(), 0, set.value().length, out);
        } else {
            Access.Grow grow = (Access.Grow) write;
            ObjectLayout.writeGrown(image, ObjectLayout.grown(header, grow.refs(), grow.longs(), grow.blobs()), out);
        }
        if (out.length() > ObjectLayout.MAX_BYTES)
            throw new BadArgumentException(Limit.OBJECT_BYTES.exceededBy(out.length()));
        return out.toArray();
    }
}
