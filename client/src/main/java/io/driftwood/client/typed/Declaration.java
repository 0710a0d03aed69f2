package io.driftwood.client.typed;

import io.driftwood.client.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A type as the heap remembers it, for tools that show objects and don't have their classes. */
public record Declaration(String name, List<Component> components) {
    /**
     * @param type such as {@code Handle.class} or {@code double.class}
     * @param number its field among the object's references, its longs or its byte strings
     */
    public record Component(String name, Class<?> type, int number) {}

    /** All that any program has declared, by the type number that its objects have. */
    public static Map<Integer, Declaration> inHeap(Scope scope) {
        Map<Integer, Declaration> declarations = new HashMap<>();
        for (TypeRegistry.Entry entry : TypeRegistry.read(scope))
            declarations.put(TypeRegistry.FIRST_NUMBER + declarations.size(), of(entry));
        return declarations;
    }

    private static Declaration of(TypeRegistry.Entry entry) {
        int[] rowLengths = new int[Kind.Row.values().length];
        List<Component> components = new ArrayList<>();
        for (String field : entry.fields()) {
            Kind kind = Kind.declaredBy(field);
            String name = field.substring(field.indexOf(' ') + 1);
            components.add(new Component(name, kind.javaType, rowLengths[kind.row.ordinal()]++));
        }
        return new Declaration(entry.name(), List.copyOf(components));
    }
}
