package io.driftwood.shard.commit;

import io.driftwood.heap.Heap;
import io.driftwood.shard.access.ChannelQueues;
import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.Effects;
import io.driftwood.shard.access.Effects.Kind;
import io.driftwood.shard.access.EntryLocks;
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
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ClaimedUse;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The first pass over a commit's edits. It changes nothing in the shard. It refuses what can't be done, and turns the rest into
 * {@link Effects}, with the room that they need and, for a prepare, their locks.
 *
 * <p>A program may lie, so each edit is judged together with the earlier ones of its request. Targets ascend, and so only one object's
 * need be remembered. An edit that leaves an object's shape alone is an effect on one field. Once any does not, all of that
 * object's edits are made to a {@link StagedImage}, which becomes one effect.
 */
final class Edits {
    private final Heap heap;
    private final Mutator mutator;
    private final LockTable locks;
    private final ClaimTable claims;
    private final NamedRoots roots;
    private final ChannelQueues channels;
    private final TableSearch tables;
    private final StagedImage staged;

    // Of the request.
    final Effects effects = new Effects();
    final FoundKeys found = new FoundKeys();
    private final TreeMap<String, Long> newRoots = new TreeMap<>();
    private final TreeSet<Long> acknowledged = new TreeSet<>();
    private boolean ignoresClaims;
    private @Nullable LockList wantedLocks;
    private long growthBytes;
    private int sends;
    private int keysLocked;

    // Of the object whose edits are being read.
    private long object;
    private int slot;
    private int firstEffect;
    private int firstLock;
    private int sendsBefore;
    private int highestLongEdited;
    private boolean isExclusive;
    private final List<KeyEdit> keyEdits = new ArrayList<>();

    /** X12: an edit of a prepare, for which the lock of its key will do. */
    private record KeyEdit(byte[] request, int keyAt, int keyLength, long value, boolean inserts) {}

    /** A GROW has found it large enough. Unless an add follows, whose lock keeps it so, it is locked as for any edit. */
    private boolean needsLock;

    Edits(ShardParts parts) {
        this.heap = parts.heap();
        this.mutator = parts.mutator();
        this.locks = parts.locks();
        this.claims = parts.claims();
        this.roots = parts.roots();
        this.channels = parts.channels();
        this.tables = new TableSearch(heap);
        this.staged = new StagedImage(mutator);
    }

    /**
     * Reads up to the first put, and returns false if it meets a conflict.
     *
     * @param wantedLocks where a prepare's locks are added. Null at the home, which takes none
     */
    boolean check(Reader in, int program, boolean ignoresClaims, @Nullable LockList wantedLocks) {
        this.ignoresClaims = ignoresClaims;
        this.wantedLocks = wantedLocks;
        while (in.hasMore()) {
            Op op = Op.read(in);
            if (op == Op.PUTS) break;
            if (!checkEdit(op, in, program)) return false;
        }
        endObject();
        if (!newRoots.isEmpty()) checkRoots();
        return true;
    }

    /** How much the effects will add to the heap, all together. A send's cell is not among them. */
    long growthBytes() {
        return Math.max(0, growthBytes);
    }

    int sends() {
        return sends;
    }

    /** Named roots change only at the home, so they are no {@link Effects}. */
    void applyRoots(int program) {
        mutator.countChangedRows(newRoots.size());
        if (!newRoots.isEmpty()) newRoots.forEach((name, ref) -> roots.set(name, ref, program));
    }

    /** A node has many shards, so none keeps the buffers of its largest request. */
    void clear() {
        effects.clear();
        found.clear();
        staged.clear();
        newRoots.clear();
        acknowledged.clear();
        wantedLocks = null;
        growthBytes = 0;
        sends = 0;
        keysLocked = 0;
        keyEdits.clear();
        object = Refs.NULL;
        needsLock = false;
        isExclusive = false;
    }

    private boolean checkEdit(Op op, Reader in, int program) {
        switch (op) {
            case SET_REF -> {
                long header = editable(in);
                change(Kind.SET_REF, Shapes.refField(object, header, in), mutator.storable(in.i64()));
            }
            case SET_LONG -> setLong(editable(in), in);
            case ADD_WITHIN -> add(in);
            case SET_BYTES -> setBytes(editable(in), in);
            case GROW -> grow(in);
            case SET_IMAGE -> setImage(editable(in), in);
            case SET_ENTRY -> {
                return setEntry(in);
            }
            case APPEND_REF -> {
                return append(editable(in), in);
            }
            case SEND -> send(in);
            case ACKNOWLEDGE -> acknowledge(in, program);
            case SET_ROOT -> setRoot(in);
            default -> throw new RequestFailure(op + " is not an edit, and guards must come first");
        }
        return true;
    }

    private void readTarget(Reader in) {
        long target = in.i64();
        if (target == object) return;
        if (object != Refs.NULL && target < object)
            throw new RequestFailure("a commit's edits must be in ascending order of target");
        endObject();
        object = target;
        firstEffect = effects.count();
        firstLock = wantedLocks == null ? 0 : wantedLocks.count();
        sendsBefore = sends;
        highestLongEdited = -1;
        isExclusive = false;
    }

    private void endObject() {
        if (object == Refs.NULL) return;
        if (needsLock) takeExclusively();
        needsLock = false;
        if (!keyEdits.isEmpty()) {
            // An add to the tag is no edit of a key.
            if (highestLongEdited >= 0) takeExclusively();
            if (!isExclusive) keepByKey();
            keyEdits.clear();
        }
        if (!staged.isEmpty()) {
            // X10. An image that waited for its decision would undo the adds that were decided meanwhile.
            if (wantedLocks != null) locks.checkNoAdds(object, LockTable.ALL_LONGS);
            growthBytes += heap.growth(slot, staged.image().length());
            effects.addImage(object, staged.image());
            int had = ObjectLayout.refs(heap.header(slot));
            if (had > TableLayout.MAX_ENTRIES + 1) effects.wideCuts += had;
            staged.clear();
        }
        if (wantedLocks != null && isExclusive) {
            wantedLocks.truncate(firstLock);
            wantedLocks.addExclusive(object);
        }
    }

    /** X12. Other keys may come and go before the decision, so neither an image nor an entry's number would still be right. */
    private void keepByKey() {
        if (!staged.isEmpty()) growthBytes += growthByKey(staged.image().length());
        staged.clear();
        effects.truncate(firstEffect);
        for (KeyEdit edit : keyEdits) keepKey(edit.request, edit.keyAt, edit.keyLength, edit.value, edit.inserts);
    }

    /** The spare room in the table's cell may be used up by the time of the decision. */
    private int growthByKey(int size) {
        return Math.max(heap.growth(slot, size), size - heap.imageBytes(slot));
    }

    private void keepKey(byte[] request, int at, int length, long value, boolean inserts) {
        effects.addEntry(inserts ? Kind.INSERT_ENTRY : Kind.SET_ENTRY, object, request, at, length, value);
        if (wantedLocks != null)
            wantedLocks.addOnKey(
                    object, TableLayout.hash(request, at, length), inserts ? Lock.KeyUse.INSERT : Lock.KeyUse.WRITE);
    }

    /** Reads the target of an edit that needs the object to itself, and returns the header that the earlier edits leave it. */
    private long editable(Reader in) {
        readTarget(in);
        takeExclusively();
        return header();
    }

    private void takeExclusively() {
        if (!isExclusive) slot = mutator.editable(object, ignoresClaims);
        isExclusive = true;
    }

    private long header() {
        return staged.isEmpty() ? heap.header(slot) : staged.header();
    }

    private void change(Kind kind, int field, long value) {
        if (staged.isEmpty()) effects.add(kind, object, field, value);
        else staged.change(kind, field, value);
    }

    /** Returns the object's image as its edits so far leave it. */
    private byte[] stage() {
        if (staged.isEmpty()) {
            heap.copyImage(slot, staged.image());
            for (int i = firstEffect; i < effects.count(); i++)
                staged.change(effects.kind(i), effects.field(i), effects.value(i));
            effects.truncate(firstEffect);
        }
        return staged.image().array();
    }

    private void setLong(long header, Reader in) {
        int field = Shapes.longField(object, header, in);
        locks.checkNoAdds(object, field);
        highestLongEdited = Math.max(highestLongEdited, field);
        change(Kind.SET_LONG, field, in.i64());
    }

    private void add(Reader in) {
        readTarget(in);
        slot = mutator.addable(object);
        int field = Shapes.longField(object, header(), in);
        if (!ignoresClaims) claims.checkFreeFor(object, ClaimedUse.addTo(field));
        needsLock = false;
        // An earlier edit may have changed the field, so the bounds are judged on a copy.
        if (field <= highestLongEdited && staged.isEmpty()) {
            takeExclusively();
            mutator.charge(heap.imageBytes(slot));
            stage();
        }
        highestLongEdited = Math.max(highestLongEdited, field);
        BoundedAdd add = BoundedAdd.read(in);
        locks.checkAdd(object, field, staged.isEmpty() ? heap.getLong(slot, field) : staged.getLong(field), add);
        change(Kind.ADD, field, add.delta());
        if (wantedLocks != null) wantedLocks.addEscrow(object, field, add);
    }

    private void setBytes(long header, Reader in) {
        int blob = Shapes.blobField(object, header, in);
        int length = in.i32();
        int at = in.skip(length);
        ObjectLayout.writeWithBlob(stage(), blob, in.array(), at, length, staged.beginRewrite());
        staged.endRewrite();
    }

    /** An add to a field that older objects lack comes with a GROW, which must not keep the other adders out if it changes nothing. */
    private void grow(Reader in) {
        readTarget(in);
        slot = mutator.addable(object);
        long grown = Shapes.grown(header(), in);
        needsLock = grown == header();
        if (needsLock) return;
        takeExclusively();
        ObjectLayout.writeGrown(stage(), grown, staged.beginRewrite());
        staged.endRewrite();
    }

    private void setImage(long header, Reader in) {
        locks.checkNoAdds(object, LockTable.ALL_LONGS);
        int at = in.position();
        int size = Shapes.skipReplacement(header, in);
        mutator.checkStorable(in.array(), at);
        // The barrier will look at all of the old image, which may be far the larger.
        if (staged.isEmpty()) mutator.charge(Math.max(0, heap.imageBytes(slot) - size));
        effects.truncate(firstEffect);
        staged.beginRewrite().raw(in.array(), at, size);
        staged.endRewrite();
    }

    /** X13. At the home this is the commit point, and a participant locks the object, so appends land in their serial order. */
    private boolean append(long header, Reader in) {
        int counter = Shapes.longField(object, header, in);
        locks.checkNoAdds(object, counter);
        long ref = mutator.storable(in.i64());
        if (counter <= highestLongEdited && staged.isEmpty()) {
            mutator.charge(heap.imageBytes(slot));
            stage();
        }
        highestLongEdited = Math.max(highestLongEdited, counter);
        long used = staged.isEmpty() ? heap.getLong(slot, counter) : staged.getLong(counter);
        if (used < 0 || used >= ObjectLayout.refs(header)) return false;
        change(Kind.SET_REF, (int) used, ref);
        change(Kind.SET_LONG, counter, used + 1);
        return true;
    }

    private boolean setEntry(Reader in) {
        readTarget(in);
        if (!isExclusive) slot = mutator.editableByKey(object);
        long header = header();
        Shapes.checkTable(object, header);
        int length = in.i32();
        int at = in.skip(length);
        int tableBytes =
                staged.isEmpty() ? heap.imageBytes(slot) : staged.image().length();
        if (EntryLocks.suffice(tableBytes, length) && keysLocked < EntryLocks.MAX_KEYS_PER_REQUEST)
            locks.entries.checkWritable(object, in.array(), at, length);
        else takeExclusively();
        if (!ignoresClaims) claims.checkFreeToWriteKey(object, in.array(), at, length);
        int entry =
                staged.isEmpty() ? search(in.array(), at, length) : TableLayout.search(stage(), in.array(), at, length);
        if (entry == TableLayout.NOT_COVERED) return false;
        int capacity = locks.entries.capacity(object, in.u8());
        long value = mutator.storable(in.i64());
        if (value != Refs.NULL && ObjectLayout.refs(header) >= capacity) return false;
        boolean inserts = value != Refs.NULL && entry < 0;
        if (isOnlyEdit(in)) {
            editKeyAlone(in.array(), at, length, value, inserts, entry >= 0);
            return true;
        }
        if (wantedLocks != null && !isExclusive) {
            keyEdits.add(new KeyEdit(in.array(), at, length, value, inserts));
            keysLocked++;
        }
        if (value != Refs.NULL && entry >= 0) {
            change(Kind.SET_REF, entry, value);
        } else if (value != Refs.NULL) {
            TableLayout.writeWith(stage(), ~entry, in.array(), at, length, value, staged.beginRewrite());
            staged.endRewrite();
        } else if (entry >= 0) {
            TableLayout.writeWithout(stage(), entry, staged.beginRewrite());
            staged.endRewrite();
        }
        return true;
    }

    private int search(byte[] request, int at, int length) {
        int entry = found.entryOf(object, request, at, length);
        return entry != FoundKeys.UNKNOWN ? entry : tables.find(slot, request, at, length);
    }

    /** Whether the edit of a key that has just been read is all that the request does to its table. Nearly all are. */
    private boolean isOnlyEdit(Reader in) {
        if (isExclusive || needsLock || effects.count() > firstEffect || !keyEdits.isEmpty() || !staged.isEmpty())
            return false;
        if (!in.hasMore() || in.array()[in.position()] == Op.PUTS.code()) return true;
        // Every edit but that of a root begins with its target.
        return in.remaining() > Long.BYTES
                && in.array()[in.position()] != Op.SET_ROOT.code()
                && Bytes.i64(in.array(), in.position() + 1) != object;
    }

    /** It comes to the same as if the table had been staged, which takes only the table's next size to work out. */
    private void editKeyAlone(byte[] request, int at, int length, long value, boolean inserts, boolean hasKey) {
        if (inserts || (hasKey && value == Refs.NULL)) {
            int before = heap.imageBytes(slot);
            int size = before + (inserts ? 1 : -1) * TableLayout.entryBytes(length);
            mutator.charge(Math.max(size, before));
            growthBytes += wantedLocks == null ? heap.growth(slot, size) : growthByKey(size);
        }
        keepKey(request, at, length, value, inserts);
        if (wantedLocks != null) keysLocked++;
    }

    private void send(Reader in) {
        readTarget(in);
        // X9: a plain send that keeps finding the tail locked claims it, so that the locks run out.
        if (wantedLocks != null && !ignoresClaims) claims.checkNoWriterWaits(object);
        channels.checkSend(object, sends - sendsBefore);
        if (wantedLocks != null && sends == sendsBefore) wantedLocks.addExclusive(object);
        effects.add(Kind.SEND, object, 0, in.i64());
        sends++;
    }

    private void acknowledge(Reader in, int program) {
        readTarget(in);
        long cell = in.i64();
        channels.checkAcknowledgement(object, cell, in.i32(), program);
        if (!acknowledged.add(cell)) throw new RequestFailure(Outcome.LEASE_ENDED);
        if (wantedLocks != null) wantedLocks.addExclusive(cell);
        effects.add(Kind.ACKNOWLEDGE, object, 0, cell);
    }

    private void setRoot(Reader in) {
        if (wantedLocks != null) throw new RequestFailure("a change of a named root cannot be prepared");
        String name = NamedRoots.readName(in);
        roots.checkKeptHere();
        newRoots.put(name, mutator.storable(in.i64()));
    }

    private void checkRoots() {
        newRoots.entrySet().removeIf(root -> root.getValue() == roots.get(root.getKey()));
        roots.protection.checkRoomFor(newRoots);
        int more = 0;
        for (Map.Entry<String, Long> root : newRoots.entrySet()) {
            roots.checkChangeable(root.getKey(), ignoresClaims);
            if (root.getValue() == Refs.NULL) more--;
            else if (roots.get(root.getKey()) == Refs.NULL) more++;
        }
        roots.checkRoomFor(more);
    }
}
