package io.driftwood.client;

import io.driftwood.wire.activity.Culprit;
import org.jspecify.annotations.Nullable;

/** For the typed layer: the names with which a {@link ConflictException} speaks of objects. Null is for one that has none. */
public interface TypeNames {
    TypeNames NONE = new TypeNames() {};

    default @Nullable String ofType(int type) {
        return null;
    }

    default @Nullable String ofField(Culprit culprit) {
        return null;
    }

    /** The type's name, or else its number. */
    default String type(int type) {
        String name = ofType(type);
        return name != null ? name : type == Culprit.NO_TYPE ? "" : "type " + type;
    }

    /** The field's name, or else its number. Empty if the culprit is no field. */
    default String field(Culprit culprit) {
        String name = ofField(culprit);
        if (name != null) return name;
        return switch (culprit.part()) {
            case REF -> "ref " + culprit.field();
            case LONG -> "long " + culprit.field();
            case BYTES -> "bytes " + culprit.field();
            case OBJECT, KEY, ROOT -> "";
        };
    }
}
