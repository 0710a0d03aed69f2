package io.driftwood.client.typed;

import io.driftwood.client.TypeNames;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.activity.Culprit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The names of the heap's declarations, and of the types that Driftwood has for itself. */
public record DeclaredNames(Map<Integer, Declaration> declared) implements TypeNames {
    /** The first reserved types, in order. */
    private static final List<String> COLLECTIONS = List.of(
            "HeapList", "HeapList branch", "HeapList page", "HeapMap", "HeapMap node", "HeapMap index node", "List");

    private static final int MAP_NODE = ObjectLayout.FIRST_RESERVED_TYPE + COLLECTIONS.indexOf("HeapMap node");

    /** Null for any other type. */
    public static @Nullable String partOfCollection(int type) {
        return type >= ObjectLayout.FIRST_RESERVED_TYPE && type < ObjectLayout.FIRST_RESERVED_TYPE + COLLECTIONS.size()
                ? COLLECTIONS.get(type - ObjectLayout.FIRST_RESERVED_TYPE)
                : null;
    }

    @Override
    public @Nullable String ofType(int type) {
        Declaration declaration = declared.get(type);
        if (declaration != null) return declaration.name();
        return switch (type) {
            case ObjectLayout.BLANK -> "(reserved by programs)";
            case ObjectLayout.FORWARDER -> "(forwarder)";
            case ObjectLayout.CHANNEL -> "Channel";
            case ObjectLayout.CELL -> "Channel cell";
            case ObjectLayout.MESSAGE -> "Channel message";
            case ObjectLayout.BEFORE_IMAGE -> "(copy for a migration)";
            case TypeRegistry.FIRST_NUMBER - 1 -> "(declarations)";
            default -> partOfCollection(type);
        };
    }

    @Override
    public @Nullable String ofField(Culprit culprit) {
        // A node's one long is its tag, which only says that it has been split, or has gained an index.
        if (culprit.type() == MAP_NODE || culprit.type() == MAP_NODE + 1) return "";
        Declaration declaration = declared.get(culprit.type());
        if (declaration == null) return null;
        for (Component component : declaration.components()) {
            int field = switch (culprit.part()) {
                case REF -> component.refField();
                case LONG -> component.longField();
                case BYTES -> component.bytesField();
                case OBJECT, KEY, ROOT -> Component.NONE;
            };
            if (field != Component.NONE && field == culprit.field()) return component.name();
        }
        return null;
    }
}
