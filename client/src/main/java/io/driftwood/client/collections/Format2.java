package io.driftwood.client.collections;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.Draft;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Migrates a collection that was stored in disk format 2, when it is first opened. {@code driftwood convert} can't do that, since it
 * sees one shard at a time. The header stays the same object, so whatever points to the collection still does.
 *
 * <p>A list's header had a field for each of its 1,024 branches. One transaction gives it today's three. A map was a hash trie of
 * buckets, and takes three steps:
 *
 * <ol>
 *   <li>Link an empty map to the header, as its successor.
 *   <li>Move each bucket's entries to the successor, in a transaction that also empties the bucket.
 *   <li>Give the header the fields of the successor's.
 * </ol>
 *
 * Each step checks in its own transaction that it is still to be done. So any number of programs may take them at once, the next one
 * goes on where another died, and one that is late can't bring back a key that has been removed since.
 *
 * <p>A forced recovery may have lost any part. The rest could still be used then, so it must open now.
 */
final class Format2 {
    private static final Logger LOG = LoggerFactory.getLogger(HeapMap.class);

    private static final int LIST_FAN_OUT = 1024;

    // The references of a map's header.
    static final int TOP_BUCKET = 0;
    static final int SUCCESSOR = 1;

    /** A bucket that has split points to a branch, which lists its children. Its other references are the values of its keys. */
    static final int BRANCH = 0;

    private Format2() {}

    /** Reads a collection's header, after migrating the collection if that is due. */
    static View readHeader(Schema schema, TypedScope scope, Ref header) {
        View found = scope.raw().read(header);
        if (isList(found)) Parts.reshape(() -> migrateList(scope.raw(), found));
        else if (isMap(found)) Parts.reshape(() -> migrateMap(schema, scope, header));
        else return found;
        return scope.raw().read(header);
    }

    private static boolean isList(View header) {
        return header.type() == Parts.LIST && header.refCount() == LIST_FAN_OUT && header.longCount() == 3;
    }

    /** Its one long was the seed of its hash, which was the id of its top bucket. */
    static boolean isMap(View header) {
        return header.type() == Parts.MAP
                && header.bytesCount() == 0
                && header.refCount() > 0
                && header.longCount() == 1
                && header.getLong(0) != 0
                && header.getLong(0) == header.getId(TOP_BUCKET);
    }

    private static boolean migrateList(Scope scope, View header) {
        boolean isFirstBranchLost = !header.isNull(0)
                && !scope.exists(Objects.requireNonNull(header.getRef(0)).objectId());
        return scope.transact(tx -> migrateList(tx, header.ref(), isFirstBranchLost));
    }

    private static boolean migrateList(Transaction tx, Ref header, boolean isFirstBranchLost) {
        View old = tx.read(header);
        if (!isList(old)) return false;
        Ref firstBranch = old.getRef(0);
        // A lost branch stands for its first page too, so that calls there go on saying that it is lost.
        Ref firstPage = firstBranch;
        if (firstBranch != null && !isFirstBranchLost) {
            firstPage = tx.read(firstBranch).getRef(0);
            tx.setRef(firstBranch, 0, null);
        }
        Draft others = Draft.of(Parts.LIST_BRANCH, LIST_FAN_OUT, 0, 0);
        boolean hasOthers = false;
        for (int branch = 1; branch < LIST_FAN_OUT; branch++) {
            others.setRef(branch, old.getRef(branch));
            hasOthers |= old.getId(branch) != 0;
        }
        tx.setFields(
                header,
                Draft.of(Parts.LIST)
                        .refs(firstPage, firstBranch, hasOthers ? tx.create(Place.near(header), others) : null)
                        .longs(old.getLong(0), old.getLong(1), old.getLong(2)));
        return true;
    }

    private static boolean migrateMap(Schema schema, TypedScope scope, Ref header) {
        // That release's maps did not remember the type of their values, and the first to open one may be wrong about
        // it.
        try (HeapMap<String, Object> empty = HeapMap.create(schema, String.class, Object.class)) {
            scope.update(tx -> link(tx.raw(), header, empty.ref()));
        }
        View linked = scope.raw().read(header);
        if (!isMap(linked)) return false;
        Ref successor = requireNonNull(linked.getRef(SUCCESSOR));
        try (HeapMap<String, Object> map = HeapMap.open(schema, successor, String.class, Object.class)) {
            moveAllBelow(schema, requireNonNull(linked.getRef(TOP_BUCKET)), map);
        }
        scope.update(tx -> {
            if (isMap(tx.raw().read(header)))
                tx.raw().setFields(header, copyOf(tx.raw().read(successor)));
        });
        return true;
    }

    private static void link(Transaction tx, Ref header, Ref successor) {
        View old = tx.read(header);
        if (!isMap(old) || old.refCount() > SUCCESSOR) return;
        tx.setFields(
                header,
                Draft.of(Parts.MAP).refs(old.getRef(TOP_BUCKET), successor).longs(old.getLong(0)));
    }

    private static void moveAllBelow(Schema schema, Ref bucket, HeapMap<String, Object> to) {
        try (TypedScope scope = schema.scope()) {
            // A branch was made in the batch that linked it, so it is never lost without its bucket.
            if (schema.heap().hasHadLoss() && !scope.raw().exists(bucket.objectId())) {
                LOG.warn("A map is migrated without the keys of its bucket {}, which was lost in a recovery", bucket);
                return;
            }
            // A split emptied the bucket as it linked the branch. One that was cut short has left the entries here.
            Ref branch = scope.raw().getRef(bucket, BRANCH);
            if (branch == null) {
                scope.update(tx -> moveEntries(tx, bucket, to));
                return;
            }
            View children = scope.raw().read(branch);
            for (int digit = 0; digit < children.refCount(); digit++)
                moveAllBelow(schema, requireNonNull(children.getRef(digit)), to);
        }
    }

    private static void moveEntries(TypedTransaction tx, Ref bucket, HeapMap<String, Object> to) {
        View entries = tx.raw().read(bucket);
        if (entries.bytesCount() == 0) return;
        for (int place = 0; place < entries.bytesCount(); place++) {
            Ref value = entries.getRef(place + 1);
            if (value != null) to.put(tx, entries.getString(place), Handle.of(Object.class, value));
        }
        tx.raw().setFields(bucket, Draft.of(entries.type(), 1, 0, 0));
    }

    private static Draft copyOf(View view) {
        Draft copy = Draft.of(view.type(), view.refCount(), view.longCount(), view.bytesCount());
        for (int field = 0; field < view.refCount(); field++) copy.setRef(field, view.getRef(field));
        for (int field = 0; field < view.longCount(); field++) copy.setLong(field, view.getLong(field));
        for (int field = 0; field < view.bytesCount(); field++) copy.setBytes(field, view.getBytes(field));
        return copy;
    }
}
