package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;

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
        } else if (write instanceof Access.PutEntry put) {
            writeWithEntry(image, put, out);
        } else if (write instanceof Access.SetImage set) {
            return set.image();
        } else {
            Access.Grow grow = (Access.Grow) write;
            ObjectLayout.writeGrown(image, ObjectLayout.grown(header, grow.refs(), grow.longs(), grow.blobs()), out);
        }
        if (out.length() > ObjectLayout.MAX_BYTES)
            throw new BadArgumentException(Limit.OBJECT_BYTES.exceededBy(out.length()));
        return out.toArray();
    }

    private static void writeWithEntry(byte[] table, Access.PutEntry put, Writer out) {
        int entry = search(table, put.key());
        if (put.stored() == Refs.NULL) {
            if (entry >= 0) TableLayout.writeWithout(table, entry, out);
            else out.raw(table, 0, table.length);
        } else if (ObjectLayout.refs(Bytes.i64(table, 0)) >= put.capacity()) {
            throw new ConflictException("the table is full");
        } else if (entry >= 0) {
            Bytes.putI64(out.raw(table, 0, table.length).array(), ObjectLayout.refOffset(entry), put.stored());
        } else {
            TableLayout.writeWith(table, ~entry, put.key(), 0, put.key().length, put.stored(), out);
        }
    }

    /** The key's entry, or the complement of where it would go. It fails as a shard would. */
    static int search(byte[] table, byte[] key) {
        long header = Bytes.i64(table, 0);
        if (!TableLayout.isTable(header)) throw new BadArgumentException("the object is not a table");
        int entry = TableLayout.search(ObjectLayout.refs(header), blob -> {
            int from = ObjectLayout.blobOffset(table, 0, blob);
            return Arrays.compareUnsigned(key, 0, key.length, table, from, ObjectLayout.blobOffset(table, 0, blob + 1));
        });
        if (entry == TableLayout.NOT_COVERED) throw new ConflictException("the table does not cover the key");
        return entry;
    }

    static int checkCapacity(int capacity) {
        if (capacity < 0 || capacity > TableLayout.MAX_ENTRIES)
            throw new BadArgumentException("a table cannot have a capacity of " + capacity);
        return capacity;
    }
}
