package io.driftwood.shard.access;

import io.driftwood.wire.Bytes;
import io.driftwood.wire.Misfits;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.TableLayout;
import java.util.function.BiFunction;

/** Reads the operands that must suit an object's header. Batches and commits refuse the same ones, in the same words. */
public final class Shapes {
    private Shapes() {}

    /** T2: the references in the runtime's own objects are not for programs. */
    public static int visibleRefs(long header) {
        return ObjectLayout.type(header) > ObjectLayout.MAX_USER_TYPE ? 0 : ObjectLayout.refs(header);
    }

    public static int refField(long object, long header, Reader in) {
        return field(object, visibleRefs(header), Misfits::noRef, in);
    }

    public static int longField(long object, long header, Reader in) {
        return field(object, ObjectLayout.longs(header), Misfits::noLong, in);
    }

    public static int blobField(long object, long header, Reader in) {
        return field(object, ObjectLayout.blobs(header), Misfits::noBytes, in);
    }

    private static int field(long object, int count, BiFunction<Long, Integer, String> misfit, Reader in) {
        int field = in.i32();
        if (field >= 0 && field < count) return field;
        throw new RequestFailure(misfit.apply(object, field) + count);
    }

    /** The header that the operands of a GROW lead to. */
    public static long grown(long header, Reader in) {
        int refs = in.i32();
        int longs = in.i32();
        int blobs = in.i32();
        String excess = ObjectLayout.tooManyFields(refs, longs, blobs);
        if (excess != null) throw new RequestFailure(excess);
        return ObjectLayout.grown(header, refs, longs, blobs);
    }

    public static void checkTable(long object, long header) {
        if (!TableLayout.isTable(header)) throw new RequestFailure(Misfits.noTable(object));
    }

    /** Moves past an image of a type that programs may use, and returns its size. */
    public static int skipUserImage(Reader in) {
        int at = in.position();
        int size = ObjectLayout.skip(in);
        int type = ObjectLayout.type(Bytes.i64(in.array(), at));
        if (type > ObjectLayout.MAX_USER_TYPE) throw new RequestFailure("type " + type + " is the runtime's");
        return size;
    }

    /** The same for an image that is to replace the one with this header. */
    public static int skipReplacement(long header, Reader in) {
        int at = in.position();
        int size = skipUserImage(in);
        long given = Bytes.i64(in.array(), at);
        if (ObjectLayout.type(given) != ObjectLayout.type(header) || ObjectLayout.isImmutable(given))
            throw new RequestFailure("an object cannot change its type, or become immutable");
        return size;
    }
}
