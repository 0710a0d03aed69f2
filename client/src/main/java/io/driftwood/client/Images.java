package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** What a write will make of an object, so that a transaction can read its own changes. */
final class Images {
    private Images() {}

    /** It uses up the image. This runs on the client's loop, so it may cost no more than it would at the shard. */
    static byte[] afterAll(List<Access> writes, byte[] image) {
        long rewrittenBytes = 0;
        for (Access write : writes) {
            byte[] next = apply(write, image);
            if (next == image) continue;
            if (rewrittenBytes > Limit.REWRITTEN_BYTES.max())
                throw new BadArgumentException(Limit.REWRITTEN_BYTES.exceededBy(rewrittenBytes));
            rewrittenBytes += Math.max(next.length, image.length);
            image = next;
        }
        return image;
    }

    /** Whether the writes are a bad argument for an object with this image, which it uses up. */
    static boolean isMisfit(List<Access> writes, byte[] image) {
        try {
            afterAll(writes, image);
            return false;
        } catch (DriftwoodException refused) {
            return refused instanceof BadArgumentException;
        }
    }

    /** Changes the image in place if a shard would, and otherwise makes another. */
    static byte[] apply(Access write, byte[] image) {
        long header = Bytes.i64(image, 0);
        if (ObjectLayout.isImmutable(header)) throw new BadArgumentException("the object is immutable");
        if (write instanceof Access.SetRef set) {
            int field = View.checkField(set.field(), ObjectLayout.refs(header), "reference");
            Bytes.putI64(image, ObjectLayout.refOffset(field), set.stored());
            return image;
        }
        if (write instanceof Access.SetLong set) {
            int field = View.checkField(set.field(), ObjectLayout.longs(header), "long");
            Bytes.putI64(image, ObjectLayout.longOffset(header, field), set.value());
            return image;
        }
        if (write instanceof Access.Add add) {
            int at = ObjectLayout.longOffset(header, View.checkField(add.field(), ObjectLayout.longs(header), "long"));
            Bytes.putI64(image, at, Adds.sum(Bytes.i64(image, at), add));
            return image;
        }
        if (write instanceof Access.SetBytes set) {
            int field = View.checkField(set.field(), ObjectLayout.blobs(header), "byte");
            return rewritten(
                    image, out -> ObjectLayout.writeWithBlob(image, field, set.value(), 0, set.value().length, out));
        }
        if (write instanceof Access.Append append) return withAppended(image, append);
        if (write instanceof Access.PutEntry put) return withEntry(image, put);
        if (write instanceof Access.SetImage set) return set.image().clone();
        Access.Grow grow = (Access.Grow) write;
        long grown = ObjectLayout.grown(header, grow.refs(), grow.longs(), grow.blobs());
        return grown == header ? image : rewritten(image, out -> ObjectLayout.writeGrown(image, grown, out));
    }

    private static byte[] withAppended(byte[] image, Access.Append append) {
        long header = Bytes.i64(image, 0);
        int counterAt =
                ObjectLayout.longOffset(header, View.checkField(append.counter(), ObjectLayout.longs(header), "long"));
        long used = Bytes.i64(image, counterAt);
        if (used < 0 || used >= ObjectLayout.refs(header))
            throw new ConflictException("there is no field left to append to");
        Bytes.putI64(image, ObjectLayout.refOffset((int) used), append.stored());
        Bytes.putI64(image, counterAt, used + 1);
        return image;
    }

    private static byte[] withEntry(byte[] table, Access.PutEntry put) {
        int entry = search(table, put.key());
        if (put.stored() == Refs.NULL)
            return entry < 0 ? table : rewritten(table, out -> TableLayout.writeWithout(table, entry, out));
        if (ObjectLayout.refs(Bytes.i64(table, 0)) >= put.capacity()) throw new ConflictException("the table is full");
        if (entry < 0)
            return rewritten(
                    table,
                    out -> TableLayout.writeWith(table, ~entry, put.key(), 0, put.key().length, put.stored(), out));
        Bytes.putI64(table, ObjectLayout.refOffset(entry), put.stored());
        return table;
    }

    private static byte[] rewritten(byte[] image, Consumer<Writer> write) {
        Writer out = new Writer(image.length);
        write.accept(out);
        if (out.length() > ObjectLayout.MAX_BYTES)
            throw new BadArgumentException(Limit.OBJECT_BYTES.exceededBy(out.length()));
        return out.toArray();
    }

    /** The key's entry, or the complement of where it would go. It fails as a shard would. */
    static int search(byte[] table, byte[] key) {
        int entry = searchAnywhere(table, key);
        if (entry == TableLayout.NOT_COVERED) throw new ConflictException("the table does not cover the key");
        return entry;
    }

    static Lookup lookUp(View table, byte[] key) {
        int entry = search(table.image(), key);
        Ref value = entry < 0 ? null : table.getRef(entry);
        return new Lookup(table.ref(), table.getLong(TableLayout.TAG), table.refCount(), value, null);
    }

    static boolean covers(byte[] table, byte[] key) {
        return TableLayout.isTable(Bytes.i64(table, 0)) && searchAnywhere(table, key) != TableLayout.NOT_COVERED;
    }

    private static int searchAnywhere(byte[] table, byte[] key) {
        long header = Bytes.i64(table, 0);
        if (!TableLayout.isTable(header)) throw new BadArgumentException("the object is not a table");
        return TableLayout.search(ObjectLayout.refs(header), blob -> {
            int from = ObjectLayout.blobOffset(table, 0, blob);
            return Arrays.compareUnsigned(key, 0, key.length, table, from, ObjectLayout.blobOffset(table, 0, blob + 1));
        });
    }

    static int checkCapacity(int capacity) {
        if (capacity < 0 || capacity > TableLayout.MAX_ENTRIES)
            throw new BadArgumentException("a table cannot have a capacity of " + capacity);
        return capacity;
    }
}
