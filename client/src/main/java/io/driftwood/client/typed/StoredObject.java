package io.driftwood.client.typed;

import io.driftwood.client.Draft;
import org.jspecify.annotations.Nullable;

/** For collections: an object that has been read, or is about to be made. */
public final class StoredObject {
    public final StoredRecord record;
    public final boolean isImmutable;
    private final @Nullable RecordLayout own;
    private final @Nullable Draft draft;

    /** @param own this program's layout for it, if it has one */
    StoredObject(StoredRecord record, boolean isImmutable, @Nullable RecordLayout own, @Nullable Draft draft) {
        this.record = record;
        this.isImmutable = isImmutable;
        this.own = own;
        this.draft = draft;
    }

    /** Whether this program's version of the record has a component, and has not retired it. With no class, the write must give it. */
    public boolean isKnownHere(String component) {
        if (draft != null && PlainRecord.gives(draft, component)) return true;
        return own != null
                && own.shape.members.stream()
                        .anyMatch(member -> Component.nameIn(own.shape.declarations.get(member.position()))
                                .equals(component));
    }

    @Override
    public String toString() {
        return record.toString();
    }
}
