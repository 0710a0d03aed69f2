package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Scope;
import io.driftwood.client.TypeNames;
import io.driftwood.client.typed.Component;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclaredNames;
import io.driftwood.wire.ObjectLayout;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The names that programs have given to types and their fields. Where there are none, numbers are shown. */
public final class Types {
    private final Supplier<Map<Integer, Declaration>> source;
    private @Nullable Map<Integer, Declaration> declared;

    public Types(ClusterOptions cluster) {
        source = () -> fetch(cluster, _ -> {});
    }

    public Types(Map<Integer, Declaration> declared) {
        source = () -> declared;
    }

    /** @param warn is told if the declarations can't be read */
    public static TypeNames names(ClusterOptions cluster, Consumer<String> warn) {
        return new DeclaredNames(fetch(cluster, warn));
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

    private @Nullable Declaration declaration(int type) {
        if (type < ObjectLayout.FIRST_RESERVED_TYPE) return null;
        String part = DeclaredNames.partOfCollection(type);
        if (part != null) return new Declaration(part, List.of());
        return declared().get(type);
    }

    Map<Integer, Declaration> declared() {
        if (declared == null) declared = source.get();
        return declared;
    }

    private static Map<Integer, Declaration> fetch(ClusterOptions cluster, Consumer<String> warn) {
        try (Driftwood heap = cluster.visit();
                Scope scope = heap.scope()) {
            return Declaration.inHeap(scope);
        } catch (DriftwoodException outOfReach) {
            warn.accept("Types and fields go by numbers, since their names can't be read: " + outOfReach.getMessage()
                    + ".");
            return Map.of();
        }
    }
}
