package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Scope;
import io.driftwood.client.typed.Component;
import io.driftwood.client.typed.Declaration;
import io.driftwood.wire.ObjectLayout;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The names that programs have given to types and their fields. Where there are none, numbers are shown. */
public final class Types {
    /** The first reserved types, in order. */
    private static final List<String> COLLECTIONS = List.of(
            "HeapList", "HeapList branch", "HeapList page", "HeapMap", "HeapMap node", "HeapMap index node", "List");

    private final Supplier<Map<Integer, Declaration>> source;
    private @Nullable Map<Integer, Declaration> declared;

    public Types(ClusterOptions cluster) {
        source = () -> fetch(cluster);
    }

    public Types(Map<Integer, Declaration> declared) {
        source = () -> declared;
    }

    String name(int type) {
        Declaration declaration = declaration(type);
        return declaration == null ? String.valueOf(type) : declaration.name();
    }

    List<Component> components(int type) {
        Declaration declaration = declaration(type);
        return declaration == null ? List.of() : declaration.components();
    }

    String referenceName(int type, int field) {
        return components(type).stream()
                .filter(component -> component.refField() == field)
                .map(component -> "field " + component.name())
                .findAny()
                .orElse("reference " + field);
    }

    /** Null for any other type. */
    static @Nullable String partOfCollection(int type) {
        return type >= ObjectLayout.FIRST_RESERVED_TYPE && type < ObjectLayout.FIRST_RESERVED_TYPE + COLLECTIONS.size()
                ? COLLECTIONS.get(type - ObjectLayout.FIRST_RESERVED_TYPE)
                : null;
    }

    private @Nullable Declaration declaration(int type) {
        if (type < ObjectLayout.FIRST_RESERVED_TYPE) return null;
        String part = partOfCollection(type);
        if (part != null) return new Declaration(part, List.of());
        return declared().get(type);
    }

    Map<Integer, Declaration> declared() {
        if (declared == null) declared = source.get();
        return declared;
    }

    private static Map<Integer, Declaration> fetch(ClusterOptions cluster) {
        try (Driftwood heap = cluster.visit();
                Scope scope = heap.scope()) {
            return Declaration.inHeap(scope);
        } catch (DriftwoodException outOfReach) {
            return Map.of();
        }
    }
}
