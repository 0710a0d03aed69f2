package io.driftwood.shard.commit;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.ChannelQueues;
import io.driftwood.shard.access.Lock;
import io.driftwood.shard.access.LockList;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.NamedRoots;
import io.driftwood.shard.access.RequestFailure;
import io.driftwood.shard.access.Shapes;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.shard.access.TableSearch;
import io.driftwood.wire.BoundedAdd;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Judges the guards of a commit, and the same operations in a batch. */
public final class Guards {
    private final Heap heap;
    private final Mutator mutator;
    private final LockTable locks;
    private final NamedRoots roots;
    private final ChannelQueues channels;
    private final TableSearch tables;
    private final ToLongFunction<Reader> references;

    /** Null in a batch, whose writes come between its guards. */
    @Nullable
    FoundKeys found;

    // What the latest guard read.
    private long object;
    private int longField;
    private @Nullable BoundedAdd bounds;

    /** Null unless that was only a key of a table, or its tag. */
    private Lock.@Nullable KeyUse keyUse;

    private int keyAt;
    private int keyLength;

    /** @param references reads a reference. In a batch that may be a name */
    public Guards(ShardParts parts, ToLongFunction<Reader> references) {
        this.heap = parts.heap();
        this.mutator = parts.mutator();
        this.locks = parts.locks();
        this.roots = parts.roots();
        this.channels = parts.channels();
        this.tables = new TableSearch(heap);
        this.references = references;
    }

    static boolean isGuard(Op op) {
        return switch (op) {
            case EXPECT_REF,
                    EXPECT_LONG,
                    EXPECT_WITHIN,
                    EXPECT_BYTES,
                    EXPECT_IMAGE,
                    EXPECT_TYPE,
                    EXPECT_ENTRY,
                    EXPECT_ROOT,
                    EXPECT_DELEGATED,
                    EXPECT_LEASE -> true;
            default -> false;
        };
    }

    /** Reads the guard's operands. False is a conflict, which is too common to be thrown: unwinding takes microseconds. */
    public boolean holds(Op op, Reader in, int program) {
        longField = LockTable.NO_LONG;
        bounds = null;
        keyUse = null;
        if (op == Op.EXPECT_ROOT) {
            String name = NamedRoots.readName(in);
            object = NamedRoots.key(name);
            return roots.get(name) == in.i64();
        }
        if (op == Op.EXPECT_DELEGATED) {
            // D4: it needs no lock, since the program checks again once the transaction has committed.
            object = Refs.NULL;
            roots.delegated.expectUnrecalled(in.i64(), in.i64());
            return true;
        }
        if (op == Op.EXPECT_LEASE) {
            // X8: it needs no lock, since a lease that has ended never holds again.
            object = Refs.NULL;
            channels.expectLease(references.applyAsLong(in), in.i64(), in.i32(), program);
            return true;
        }
        object = references.applyAsLong(in);
        int slot = op == Op.EXPECT_ENTRY || op == Op.EXPECT_LONG
                ? mutator.readableByKey(object)
                : mutator.readable(object);
        long header = heap.header(slot);
        if (op == Op.EXPECT_LONG && TableLayout.isTable(header)) keyUse = Lock.KeyUse.READ_TAG;
        return switch (op) {
            case EXPECT_REF -> heap.getRef(slot, Shapes.refField(object, header, in)) == references.applyAsLong(in);
            case EXPECT_LONG -> heap.getLong(slot, readsLong(Shapes.longField(object, header, in))) == in.i64();
            case EXPECT_WITHIN -> isWithin(slot, header, in);
            case EXPECT_BYTES -> hasBlob(slot, Shapes.blobField(object, header, in), in);
            case EXPECT_IMAGE -> hasImage(slot, header, in);
            case EXPECT_TYPE -> hasType(ObjectLayout.type(header), in.u16());
            case EXPECT_ENTRY -> hasEntry(slot, in);
            default -> throw new AssertionError(op);
        };
    }

    /** X5: adds the lock that keeps the latest guard true, if it needs one. */
    void addLatestLock(LockList wanted) {
        if (bounds != null) wanted.addEscrow(object, longField, bounds);
        else if (object != Refs.NULL) wanted.addShared(object, longField);
    }

    /** X12: adds a narrower lock that does as well, and says whether there is one. */
    boolean addLatestKeyLock(byte[] request, LockList wanted) {
        if (keyUse == null) return false;
        wanted.addOnKey(object, keyUse == Lock.KeyUse.READ ? TableLayout.hash(request, keyAt, keyLength) : 0, keyUse);
        return true;
    }

    private int readsLong(int field) {
        locks.checkNoAdds(object, field);
        longField = field;
        return field;
    }

    /** X10: it is judged and kept true as an add of nothing would be. */
    private boolean isWithin(int slot, long header, Reader in) {
        longField = in.i32();
        if (longField < 0) throw new RequestFailure("there is no long field " + longField);
        bounds = new BoundedAdd(0, in.i64(), in.i64());
        long value = longField < ObjectLayout.longs(header) ? heap.getLong(slot, longField) : 0;
        return locks.isWithinBounds(object, longField, value, bounds);
    }

    private boolean hasBlob(int slot, int blob, Reader in) {
        int length = in.i32();
        return tables.isBlob(slot, blob, in.array(), in.skip(length), length);
    }

    private boolean hasImage(int slot, long header, Reader in) {
        readsLong(LockTable.ALL_LONGS);
        int at = in.position();
        int size = ObjectLayout.skip(in);
        return ObjectLayout.type(header) != ObjectLayout.CHANNEL && heap.hasImage(slot, in.array(), at, size);
    }

    private boolean hasType(int type, int expected) {
        if (type == expected) return true;
        throw new RequestFailure(
                Outcome.WRONG_TYPE,
                "expected type " + expected + ", but " + Refs.format(object) + " is of type " + type);
    }

    private boolean hasEntry(int slot, Reader in) {
        keyUse = Lock.KeyUse.READ;
        keyAt = in.position() + Integer.BYTES;
        int entry = tables.read(slot, in, locks.entries);
        keyLength = in.position() - keyAt;
        if (found != null) found.add(object, keyAt, keyLength, entry);
        return entry != TableLayout.NOT_COVERED && tables.value(slot, entry) == references.applyAsLong(in);
    }
}
