package io.driftwood.client;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * For the typed layer: gives a transaction's new object its fields, with no {@link Draft} in between. They are written straight into the
 * bytes that the commit sends. A field that is not set is null, zero or empty.
 */
public abstract class ImageBuilder {
    private final long header;

    /** By reference field: a handle, the draft of a part, or null. */
    private final @Nullable Object[] targets;

    /** All of the image but the contents of its byte fields, whose sizes are not known until the end. */
    private final byte[] image;

    private byte @Nullable [][] blobs;

    interface Maker {
        /** An id, or the name of a new object. */
        long idOf(@Nullable Ref handle);

        Ref createPart(Ref holder, Draft part);
    }

    /** The numbers must be within the limits that a {@link Draft} checks. */
    protected ImageBuilder(int type, int refs, int longs, int blobs, boolean isImmutable) {
        header = ObjectLayout.header(type, refs, longs, blobs) | (isImmutable ? ObjectLayout.IMMUTABLE : 0);
        targets = new @Nullable Object[refs];
        image = new byte[ObjectLayout.dataOffset(header)];
        Bytes.putI64(image, 0, header);
    }

    /** Sets the fields, once. That runs the application's code, so the transaction calls it without its monitor, which the loop needs. */
    protected abstract void fill();

    /** Once it has been filled. */
    final byte[] build(Maker maker, Ref object) {
        for (int field = 0; field < targets.length; field++) {
            Ref target = targets[field] instanceof Draft part ? maker.createPart(object, part) : (Ref) targets[field];
            Bytes.putI64(image, ObjectLayout.refOffset(field), maker.idOf(target));
        }
        return blobs == null ? image : withBlobs(blobs);
    }

    public final void setRef(int field, @Nullable Ref value) {
        targets[View.checkField(field, targets.length, "reference")] = value;
    }

    /** As {@link Draft#setPart}. */
    public final void setPart(int field, Draft part) {
        targets[View.checkField(field, targets.length, "reference")] = part;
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
