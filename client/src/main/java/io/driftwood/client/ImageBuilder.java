package io.driftwood.client;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For the typed layer: gives a transaction's new object its fields, with no {@link Draft} in between. They are written straight into the
 * bytes that the commit sends. A field that is not set is null, zero or empty.
 */
public abstract class ImageBuilder {
    private final long header;
    private @Nullable Maker maker;
    private @Nullable Ref declared;

    /** All of the image but the contents of its byte fields, whose sizes are not known until the end. */
    private byte[] image = ClientCall.NO_BYTES;

    private byte @Nullable [][] blobs;

    interface Maker {
        /** An id, or the name of a new object. */
        long idOf(@Nullable Ref handle);

        Ref createPart(Ref holder, Draft part);
    }

    /** The numbers must be within the limits that a {@link Draft} checks. */
    protected ImageBuilder(int type, int refs, int longs, int blobs, boolean isImmutable) {
        header = ObjectLayout.header(type, refs, longs, blobs) | (isImmutable ? ObjectLayout.IMMUTABLE : 0);
    }

    /** Sets the fields. It is called once, by the transaction. */
    protected abstract void fill();

    final byte[] build(Maker by, Ref object) {
        maker = by;
        declared = object;
        image = new byte[ObjectLayout.dataOffset(header)];
        Bytes.putI64(image, 0, header);
        fill();
        return blobs == null ? image : withBlobs(blobs);
    }

    public final void setRef(int field, @Nullable Ref value) {
        long id = value == null ? Refs.NULL : Objects.requireNonNull(maker).idOf(value);
        Bytes.putI64(image, ObjectLayout.refOffset(View.checkField(field, ObjectLayout.refs(header), "reference")), id);
    }

    /** As {@link Draft#setPart}. */
    public final void setPart(int field, Draft part) {
        setRef(field, Objects.requireNonNull(maker).createPart(Objects.requireNonNull(declared), part));
    }

    public final void setLong(int field, long value) {
        Bytes.putI64(
                image,
                ObjectLayout.longOffset(header, View.checkField(field, ObjectLayout.longs(header), "long")),
                value);
    }

    public final void setBytes(int field, byte[] value) {
        if (blobs == null) {
            blobs = new byte[ObjectLayout.blobs(header)][];
            Arrays.fill(blobs, ClientCall.NO_BYTES);
        }
        blobs[View.checkField(field, blobs.length, "byte")] = value;
    }

    private byte[] withBlobs(byte[][] all) {
        long size = image.length;
        for (byte[] blob : all) size += blob.length;
        if (size > ObjectLayout.MAX_BYTES) throw new BadArgumentException(Limit.OBJECT_BYTES.exceededBy(size));
        byte[] whole = Arrays.copyOf(image, (int) size);
        int end = 0;
        for (int field = 0; field < all.length; field++) {
            System.arraycopy(all[field], 0, whole, image.length + end, all[field].length);
            end += all[field].length;
            Bytes.putI32(whole, ObjectLayout.endOffset(header, field), end);
        }
        return whole;
    }
}
