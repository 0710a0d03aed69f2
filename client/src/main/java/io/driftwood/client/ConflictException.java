package io.driftwood.client;

import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.wire.Refs;
import io.driftwood.wire.activity.Culprit;
import java.io.IOException;
import java.io.ObjectOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction had read, or a batch expected, was no longer so. None of it happened. If several things had changed, it names the first
 * that a shard came to. The names are for people, and say nothing of what the heap holds now.
 */
public final class ConflictException extends DriftwoodException {
    private static final long serialVersionUID = 1;

    /** Null unless a commit has met it. */
    final transient @Nullable Obstacle obstacle;

    // Most conflicts are followed by another attempt and never looked at, so the words are put together only when they
    // are asked for.
    transient @Nullable Culprit culprit;
    transient @Nullable TypeNames names;

    /** Such as {@code the key "LF-1" of the map 'orders'}. */
    transient @Nullable String entry;

    private @Nullable String place;

    public ConflictException(String message) {
        this(message, null, null);
    }

    ConflictException(String message, @Nullable Obstacle obstacle, @Nullable Culprit culprit) {
        super(message);
        this.obstacle = obstacle;
        this.culprit = culprit;
    }

    /** The {@link Ref#id} of the object, or 0 if it was a named root or is not known. For a map's key, it is that of a node of the map. */
    public long objectId() {
        return culprit == null || culprit.part() == Culprit.Part.ROOT ? Refs.NULL : culprit.object();
    }

    /** The name that the heap has for the object's type, or else its number, as in {@code type 7}. Empty if it is not known. */
    public String type() {
        return culprit == null ? "" : names().type(culprit.type());
    }

    /** The record's component, or else the field's number, as in {@code long 2}. Empty if it was no one field. */
    public String field() {
        return culprit == null ? "" : names().field(culprit);
    }

    private TypeNames names() {
        return names == null ? TypeNames.NONE : names;
    }

    @Override
    public String getMessage() {
        return super.getMessage() + place();
    }

    private String place() {
        if (place == null) place = culprit == null ? "" : ": " + describe(culprit);
        return place;
    }

    private String describe(Culprit at) {
        if (at.part() == Culprit.Part.ROOT) return entry != null ? entry : "a named root";
        String object = Refs.format(at.object()) + (type().isEmpty() ? "" : " (" + type() + ")");
        if (entry != null && at.part() == Culprit.Part.KEY) return entry + ", in " + object;
        return (field().isEmpty() ? "" : "the field '" + field() + "' of ")
                + object
                + (entry == null ? "" : ", for " + entry)
                + (at.wasReadWhole() ? ", which was read whole" : "");
    }

    private void writeObject(ObjectOutputStream out) throws IOException {
        place = place();
        out.defaultWriteObject();
    }

    /** Losing a race is routine, and the loop's stack would say nothing. A blocking call adds its caller's. */
    @Override
    public synchronized Throwable fillInStackTrace() {
        return this;
    }
}
