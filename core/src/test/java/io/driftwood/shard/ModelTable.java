package io.driftwood.shard;

import io.driftwood.shard.access.RequestFailure;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** A table of the {@link ShardModel}, and a key's entry in it, as {@link Collections#binarySearch} gives that. */
record ModelTable(ModelObject object, byte[] key, int entry) {
    static boolean isTable(ModelObject object) {
        int size = object.refs().size();
        return size <= 255 && object.longs().size() == 1 && object.blobs().size() == size + 2;
    }

    static byte[] readKey(ModelObject object, Reader in) {
        if (!isTable(object)) throw new RequestFailure(Outcome.BAD_ARGUMENT);
        return in.bytes();
    }

    static ModelTable of(ModelObject object, byte[] key) {
        List<byte[]> blobs = object.blobs();
        if (Arrays.compareUnsigned(key, blobs.getFirst()) < 0 || Arrays.compareUnsigned(key, blobs.getLast()) >= 0)
            throw new RequestFailure(Outcome.CONFLICT);
        List<byte[]> keys = blobs.subList(1, blobs.size() - 1);
        return new ModelTable(object, key, Collections.binarySearch(keys, key, Arrays::compareUnsigned));
    }

    int size() {
        return object.refs().size();
    }

    long value() {
        return entry < 0 ? Refs.NULL : object.refs().get(entry);
    }

    ModelObject with(long value) {
        List<Long> refs = new ArrayList<>(object.refs());
        List<byte[]> blobs = new ArrayList<>(object.blobs());
        int at = entry < 0 ? ~entry : entry;
        if (entry >= 0) {
            refs.remove(at);
            blobs.remove(at + 1);
        }
        if (value != Refs.NULL) {
            refs.add(at, value);
            blobs.add(at + 1, key);
        }
        return new ModelObject(object.type(), refs, object.longs(), blobs);
    }
}
