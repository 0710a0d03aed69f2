package io.driftwood.shard;

import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** An object of the {@link ShardModel}. It is never changed. */
record ModelObject(int type, List<Long> refs, List<Long> longs, List<byte[]> blobs, boolean isImmutable) {
    ModelObject(int type, List<Long> refs, List<Long> longs, List<byte[]> blobs) {
        this(type, refs, longs, blobs, false);
    }

    static ModelObject empty(int type, int refs, int longs) {
        return new ModelObject(type, List.of(), List.of(), List.of()).grown(refs, longs, 0);
    }

    static ModelObject read(Reader from) {
        Reader in = new Reader().wrap(from.array(), from.position(), ObjectLayout.skip(from));
        long header = in.i64();
        var object = new ModelObject(
                ObjectLayout.type(header),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                ObjectLayout.isImmutable(header));
        for (int i = 0; i < ObjectLayout.refs(header); i++) object.refs.add(in.i64());
        for (int i = 0; i < ObjectLayout.longs(header); i++) object.longs.add(in.i64());
        int[] ends = new int[ObjectLayout.blobs(header) + 1];
        for (int i = 1; i < ends.length; i++) ends[i] = in.i32();
        for (int i = 1; i < ends.length; i++)
            object.blobs.add(new Reader().slice(in, ends[i] - ends[i - 1]).rest());
        return object;
    }

    Writer write(Writer out) {
        out.i64(ObjectLayout.header(type, refs.size(), longs.size(), blobs.size())
                | (isImmutable ? ObjectLayout.IMMUTABLE : 0));
        refs.forEach(out::i64);
        longs.forEach(out::i64);
        int end = 0;
        for (byte[] blob : blobs) {
            end += blob.length;
            out.i32(end);
        }
        for (byte[] blob : blobs) out.raw(blob, 0, blob.length);
        return out;
    }

    int bytes() {
        int bytes = 8 + 8 * refs.size() + 8 * longs.size();
        for (byte[] blob : blobs) bytes += 4 + blob.length;
        return bytes;
    }

    boolean isReadable() {
        return type <= ObjectLayout.MAX_USER_TYPE || type == ObjectLayout.CHANNEL;
    }

    ModelObject publicImage() {
        return type == ObjectLayout.CHANNEL ? new ModelObject(type, List.of(), longs, blobs) : this;
    }

    ModelObject withType(int newType) {
        return new ModelObject(newType, refs, longs, blobs, isImmutable);
    }

    ModelObject withRef(int field, long ref) {
        return new ModelObject(type, with(refs, field, ref), longs, blobs);
    }

    ModelObject withLong(int field, long value) {
        return new ModelObject(type, refs, with(longs, field, value), blobs);
    }

    ModelObject withBlob(int field, byte[] value) {
        return new ModelObject(type, refs, longs, with(blobs, field, value));
    }

    ModelObject grown(int refCount, int longCount, int blobCount) {
        return new ModelObject(
                type,
                padded(refs, refCount, Refs.NULL),
                padded(longs, longCount, 0L),
                padded(blobs, blobCount, new byte[0]));
    }

    private static <T> List<T> with(List<T> fields, int field, T value) {
        List<T> copy = new ArrayList<>(fields);
        copy.set(field, value);
        return copy;
    }

    private static <T> List<T> padded(List<T> fields, int count, T empty) {
        List<T> copy = new ArrayList<>(fields);
        if (count > copy.size()) copy.addAll(Collections.nCopies(count - copy.size(), empty));
        return copy;
    }
}
