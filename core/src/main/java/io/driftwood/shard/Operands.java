package io.driftwood.shard;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Shapes;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.Limit;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import java.util.Arrays;

/** Reads the references in one request, turning names into the objects that it creates. */
final class Operands {
    private static final int MAX_NAMES = Limit.NEW_OBJECTS.max();
    private static final int MAX_KEPT_NAMES = 1 << 13;

    private final Heap heap;
    private final Mutator mutator;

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

    /** The blank object for an OPEN_CHANNEL to fill. */
    long nextNew() {
        return make(allocated++, SizeClasses.UNSIZED);
    }

    /** An object that is named before its image has come is made without a size, and so can't lie in a run. */
    private long make(int index, int sizeClass) {
        if (index >= MAX_NAMES) throw new RequestFailure(Limit.NEW_OBJECTS.exceededBy(index + 1L));
        if (index >= named.length) named = Arrays.copyOf(named, 2 * index);
        while (made <= index) {
            named[made] = mutator.create(sizeClass);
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

    private long resolve(long ref) {
        return Refs.isName(ref) ? make(Refs.slot(ref), SizeClasses.UNSIZED) : mutator.storable(ref);
    }

    /** Makes an object of the image that comes next in the request. */
    long allocate(Reader in) {
        int at = in.position();
        int size = Shapes.skipUserImage(in);
        long ref = make(allocated++, SizeClasses.of(size));
        mutator.fill(Refs.slot(ref), in.array(), at, size);
        resolveFields(Refs.slot(ref), in.array(), at);
        return ref;
    }

    /** Gives an object the image that comes next in the request, in place of its own. */
    void setImage(int slot, Reader in) {
        int at = in.position();
        int size = Shapes.skipReplacement(heap.header(slot), in);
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
}
