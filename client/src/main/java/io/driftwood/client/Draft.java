package io.driftwood.client;

import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Writer;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an object that is about to be made: {@code Draft.of(LEG).refs(route, terminal).longs(departure)}.
 *
 * <p>An object has three rows of fields, each numbered from 0: references, longs and byte strings. A draft is copied by
 * the call that takes it, so it can be changed and used again.
 */
public final class Draft {
    private static final Ref[] NO_REFS = {};
    private static final long[] NO_LONGS = {};
    private static final byte[][] NO_BLOBS = {};

    private final int type;
    private long flags;
    private @Nullable Ref[] refs = NO_REFS;
    private long[] longs = NO_LONGS;
    private byte[][] blobs = NO_BLOBS;

    /** By reference field: new objects that are to be made along with this one. */
    private Map<Integer, Draft> parts = Map.of();

    private Draft(int type) {
        this.type = checkType(type);
    }

    static int checkType(int type) {
        if (type < 0) throw new BadArgumentException("types are numbered from 0, not " + type);
        if (type > ObjectLayout.MAX_USER_TYPE) throw new BadArgumentException(Limit.TYPE_NUMBER.exceededBy(type));
        return type;
    }

    /** An object of type 0, with no fields yet. */
    public static Draft of() {
        return new Draft(0);
    }

    /**
     * An object with no fields yet. The type means nothing to the heap; {@link View#type} gives it back. Keep it below {@code 0xF000},
     * since declared types have the numbers from there on.
     */
    public static Draft of(int type) {
        return new Draft(type);
    }

    /** An object with so many fields of each kind: null, zero and empty. */
    public static Draft of(int type, int refs, int longs, int blobs) {
        checkCounts(refs, longs, blobs);
        Draft draft = new Draft(type);
        if (refs > 0) draft.refs = new Ref[refs];
        if (longs > 0) draft.longs = new long[longs];
        if (blobs > 0) {
            draft.blobs = new byte[blobs][];
            Arrays.fill(draft.blobs, ClientCall.NO_BYTES);
        }
        return draft;
    }

    /** Makes every write to the object an error. In return it is read more quickly, and causes no conflicts. */
    public Draft immutable() {
        flags = ObjectLayout.IMMUTABLE;
        return this;
    }

    /** Replaces the row of references. The draft keeps the array. */
    public Draft refs(@Nullable Ref... values) {
        refs = values;
        parts = Map.of();
        return this;
    }

    /** Replaces the row of longs. The draft keeps the array. */
    public Draft longs(long... values) {
        longs = values;
        return this;
    }

    /** Replaces the row of byte strings. The draft keeps the arrays. */
    public Draft bytes(byte[]... values) {
        blobs = values;
        return this;
    }

    public Draft setRef(int field, @Nullable Ref value) {
        refs[View.checkField(field, refs.length, "reference")] = value;
        if (hasParts()) parts.remove(field);
        return this;
    }

    /** Points a reference field at another new object, which is made with this one and on its shard. */
    public Draft setPart(int field, Draft part) {
        setRef(field, null);
        if (parts.isEmpty()) parts = new TreeMap<>();
        parts.put(field, part);
        return this;
    }

    /** For the typed layer: its own arrays, which are not to be changed. */
    public record Rows(
            int type,
            boolean isImmutable,
            @Nullable Ref[] refs,
            long[] longs,
            byte[][] bytes,
            Map<Integer, Draft> parts) {}

    public Rows rows() {
        return new Rows(type, flags == ObjectLayout.IMMUTABLE, refs, longs, blobs, parts);
    }

    boolean hasParts() {
        return !parts.isEmpty();
    }

    /** Makes its parts, and returns a draft that points to them. */
    Draft withParts(Function<Draft, Ref> create) {
        Draft whole = new Draft(type).refs(refs.clone()).longs(longs).bytes(blobs);
        whole.flags = flags;
        parts.forEach((field, part) -> whole.refs[field] = create.apply(part));
        return whole;
    }

    public Draft setLong(int field, long value) {
        longs[View.checkField(field, longs.length, "long")] = value;
        return this;
    }

    public Draft setBytes(int field, byte[] value) {
        blobs[View.checkField(field, blobs.length, "byte")] = value;
        return this;
    }

    /** What its object will take in the heap, with its parts. It throws if that is more than the heap allows. */
    public int sizeBytes() {
        int bytes = check();
        if (hasParts()) for (Draft part : parts.values()) bytes += part.sizeBytes();
        return bytes;
    }

    /** Throws unless the heap would take it. Returns its size. */
    int check() {
        checkCounts(refs.length, longs.length, blobs.length);
        long size = ObjectLayout.fixedBytes(refs.length, longs.length, blobs.length);
        for (byte[] blob : blobs) size += blob.length;
        if (size > ObjectLayout.MAX_BYTES) throw new BadArgumentException(Limit.OBJECT_BYTES.exceededBy(size));
        return (int) size;
    }

    void writeTo(ClientCall call) {
        check();
        Writer out = call.ops.i64(header());
        for (Ref ref : refs) call.value(ref);
        writeAfterRefs(out);
    }

    /** The image of a transaction's new object. Its parts are made first. */
    byte[] build(ImageBuilder.Maker maker, Ref object) {
        return (hasParts() ? withParts(part -> maker.createPart(object, part)) : this).toImage(maker);
    }

    byte[] toImage(ImageBuilder.Maker maker) {
        Writer out = new Writer(check()).i64(header());
        for (Ref ref : refs) out.i64(maker.idOf(ref));
        writeAfterRefs(out);
        return out.array();
    }

    private void writeAfterRefs(Writer out) {
        for (long value : longs) out.i64(value);
        int end = 0;
        for (byte[] blob : blobs) {
            end += blob.length;
            out.i32(end);
        }
        for (byte[] blob : blobs) out.raw(blob, 0, blob.length);
    }

    long header() {
        return ObjectLayout.header(type, refs.length, longs.length, blobs.length) | flags;
    }

    static void checkCounts(int refs, int longs, int blobs) {
        if ((refs | longs | blobs) < 0)
            throw new BadArgumentException(
                    "an object cannot have " + refs + " references, " + longs + " longs and " + blobs + " byte fields");
        String excess = ObjectLayout.tooManyFields(refs, longs, blobs);
        if (excess != null) throw new BadArgumentException(excess);
    }
}
