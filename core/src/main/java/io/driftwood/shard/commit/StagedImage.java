package io.driftwood.shard.commit;

import io.driftwood.shard.access.Effects;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Writer;

/** The next image of an object whose shape a commit changes. It is built apart from the heap, so a refusal has nothing to undo. */
final class StagedImage {
    private static final int MAX_IDLE_BYTES = 16 << 10;

    private final Mutator mutator;
    private Writer image = new Writer();
    private Writer next = new Writer();

    StagedImage(Mutator mutator) {
        this.mutator = mutator;
    }

    boolean isEmpty() {
        return image.length() == 0;
    }

    void clear() {
        image.reset(MAX_IDLE_BYTES);
        next.reset(MAX_IDLE_BYTES);
    }

    Writer image() {
        return image;
    }

    long header() {
        return Bytes.i64(image.array(), 0);
    }

    long getLong(int field) {
        return Bytes.i64(image.array(), ObjectLayout.longOffset(header(), field));
    }

    /** Makes an effect on one reference or long. */
    void change(Effects.Kind kind, int field, long value) {
        int offset =
                kind == Effects.Kind.SET_REF ? ObjectLayout.refOffset(field) : ObjectLayout.longOffset(header(), field);
        Bytes.putI64(image.array(), offset, kind == Effects.Kind.ADD ? getLong(field) + value : value);
    }

    /** Returns where to write the image that is to follow the present one. */
    Writer beginRewrite() {
        return next.truncate(0);
    }

    void endRewrite() {
        mutator.charge(Math.max(next.length(), image.length()));
        if (next.length() > ObjectLayout.MAX_BYTES)
            throw new RequestFailure(Limit.OBJECT_BYTES.exceededBy(next.length()));
        Writer former = image;
        image = next;
        next = former;
    }
}
