package io.driftwood.client.typed;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an object is read or written, as far as its caller knows.
 *
 * @param heap since unrelated clusters use the same ids
 * @param client tells apart the programs of one JVM, each of which has its own {@code Displacements}
 * @param id {@link #NO_ID} for a message, or an object that has yet to be committed
 * @param entry what led to it, if that was a map or a list
 */
record ObjectPlace(long heap, int client, long id, @Nullable EntryName entry) {
    private static final long NO_ID = 0;

    static ObjectPlace of(Driftwood client, View object, @Nullable EntryName entry) {
        return new ObjectPlace(object.heap(), System.identityHashCode(client), object.idOrZero(), entry);
    }

    static ObjectPlace of(Driftwood client, Ref object, @Nullable EntryName entry) {
        return new ObjectPlace(
                object.heap(), System.identityHashCode(client), object.isPending() ? NO_ID : object.id(), entry);
    }

    boolean isSameObject(ObjectPlace other) {
        return heap == other.heap && id != NO_ID && id == other.id;
    }

    boolean isSameEntry(ObjectPlace other) {
        return heap == other.heap && entry != null && entry.equals(other.entry);
    }

    /** Whether the other's object may have replaced this one's, behind a root or a field, which a handle does not remember. */
    boolean mayHaveBecome(ObjectPlace other) {
        return heap == other.heap && id != NO_ID && (entry == null || other.entry == null);
    }

    /** See {@link EntryName#ofCopy}. */
    @Nullable
    Displacements ofCopy() {
        return entry == null ? null : entry.ofCopy;
    }

    ObjectPlace objectAlone() {
        return new ObjectPlace(heap, client, id, null);
    }

    ObjectPlace entryAlone() {
        return new ObjectPlace(heap, client, NO_ID, entry);
    }

    /** Its object and its entry, each by itself, if it has them. */
    List<ObjectPlace> halves() {
        List<ObjectPlace> halves = new ArrayList<>(2);
        if (id != NO_ID) halves.add(objectAlone());
        if (entry != null) halves.add(entryAlone());
        return halves;
    }
}
