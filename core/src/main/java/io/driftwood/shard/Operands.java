package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.Arrays;

/** Reads the references in one request, turning names into the objects that it creates. */
final class Operands {
    private static final int MAX_NAMES = Limit.NEW_OBJECTS.max();
    private static final int MAX_KEPT_NAMES = 1 << 13;

    private final Heap heap;
    private final Mutator mutator;
    private final Writer posted = new Writer();

    /** The object for each name. One that is used before its ALLOCATE is made then, blank. */
    private long[] named = new long[16];

    private int made;
    private int allocated;
    private long found;

    Operands(Heap heap, Mutator mutator) {
        this.heap = heap;
        this.mutator = mutator;
    }

    /** Makes ready for the next request. */
    void reset() {
        if (named.length > MAX_KEPT_NAMES) named = new long[16];
        made = 0;
        allocated = 0;
        found = Refs.NULL;
    }

    void end() {
        if (made > allocated) throw new RequestFailure("the request names an object that it does not create");
    }

    /** The blank object for the next ALLOCATE or OPEN_CHANNEL to fill. */
    long nextNew() {
        return make(allocated++);
    }

    private long make(int index) {
        if (index >= MAX_NAMES) throw new RequestFailure(Limit.NEW_OBJECTS.exceededBy(index + 1L));
        if (index >= named.length) named = Arrays.copyOf(named, 2 * index);
        while (made <= index) {
            named[made] = mutator.create();
            made++;
        }
        return named[index];
    }

    /** An object to operate on. */
    long target(Reader in) {
        long ref = in.i64();
        if (!Refs.isName(ref)) return ref;
        if (ref != Refs.FOUND) return created(ref);
        if (!heap.contains(found) || heap.type(Refs.slot(found)) == ObjectLayout.FORWARDER)
            throw new RequestFailure(Outcome.CONFLICT);
        return found;
    }

    /** What {@link Refs#FOUND} stands for from now on. */
    void found(long value) {
        found = value;
    }

    /** An object that this request has created, and that no other program can hold yet. */
    long own(Reader in) {
        long ref = in.i64();
        if (!Refs.isName(ref))
            throw new RequestFailure(Refs.format(ref) + " is not the name of an object of this request");
        return created(ref);
    }

    private long created(long name) {
        if (Refs.slot(name) >= allocated) throw new RequestFailure("the request uses an object before creating it");
        return named[Refs.slot(name)];
    }

    /** A reference to store. */
    long value(Reader in) {
        return resolve(in.i64());
    }

    /** Only this shard's references can be checked. A forged one to another shard fails when it is followed. */
    private long resolve(long ref) {
        if (Refs.isName(ref)) return make(Refs.slot(ref));
        boolean isValid = heap.isLocal(ref)
                ? heap.contains(ref) || heap.isLost(ref)
                : ref == Refs.NULL || Refs.shard(ref) != Refs.DIRECTORY;
        if (!isValid) throw mutator.missing(ref);
        return ref;
    }

    /** Gives a blank object the image that comes next in the request. */
    void fill(int slot, Reader in) {
        int at = in.position();
        int size = skipUserImage(in);
        mutator.fill(slot, in.array(), at, size);
        resolveFields(slot, in.array(), at);
    }

    /** The same, for an object that has an image already. */
    void setImage(int slot, Reader in) {
        int at = in.position();
        int size = skipUserImage(in);
        long header = Bytes.i64(in.array(), at);
        if (ObjectLayout.type(header) != heap.type(slot) || ObjectLayout.isImmutable(header))
            throw new RequestFailure("an object cannot change its type, or become immutable");
        mutator.setImage(slot, in.array(), at, size);
        resolveFields(slot, in.array(), at);
    }

    private void resolveFields(int slot, byte[] image, int at) {
        long header = Bytes.i64(image, at);
        for (int field = 0; field < ObjectLayout.refs(header); field++) {
            long given = Bytes.i64(image, at + ObjectLayout.refOffset(field));
            long ref = resolve(given);
            if (ref != given) mutator.bind(slot, field, ref);
        }
    }

    /** The image that comes next, for another shard's blank, with references in place of its names. */
    Writer posted(Reader in) {
        int at = in.position();
        int size = skipUserImage(in);
        if (size > ObjectLayout.BLANK_BYTES)
            throw new RequestFailure("an image of " + size + " bytes is too large to post");
        byte[] image = posted.truncate(0).raw(in.array(), at, size).array();
        for (int field = 0; field < ObjectLayout.refs(Bytes.i64(image, 0)); field++) {
            int offset = ObjectLayout.refOffset(field);
            Bytes.putI64(image, offset, resolve(Bytes.i64(image, offset)));
        }
        return posted;
    }

    private static int skipUserImage(Reader in) {
        int at = in.position();
        int size = ObjectLayout.skip(in);
        int type = ObjectLayout.type(Bytes.i64(in.array(), at));
        if (type > ObjectLayout.MAX_USER_TYPE) throw new RequestFailure("type " + type + " is the runtime's");
        return size;
    }
}
