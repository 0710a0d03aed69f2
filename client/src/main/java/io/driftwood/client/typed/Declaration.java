package io.driftwood.client.typed;

import io.driftwood.client.Scope;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A type as the heap remembers it, for tools that show objects and don't have their classes. */
public record Declaration(String name, List<Component> components) {
    /** What the heap calls a class: its {@link HeapName}, or else {@link Class#getName}. */
    public static String nameOf(Class<?> type) {
        return RecordShape.nameOf(type);
    }

    /** What the heap calls a record's component: its {@link HeapName}, or else its own name. */
    public static String nameOf(RecordComponent component) {
        return RecordShape.nameOf(component);
    }

    /** Whether some program has put this record, or all of this sealed interface's, in the sealed interface with that name. */
    public static boolean isOneOf(Scope scope, Class<?> type, String sealed) {
        return new Spelling(TypeRegistry.read(scope)).recordsOf(sealed).containsAll(ValueTypes.alternativesOf(type));
    }

    /** All that any program has declared, by the type number that its objects have. */
    public static Map<Integer, Declaration> inHeap(Scope scope) {
        return byNumber(TypeRegistry.read(scope));
    }

    static Map<Integer, Declaration> byNumber(List<TypeRegistry.Entry> entries) {
        Map<Integer, Declaration> declarations = new HashMap<>();
        int number = TypeRegistry.FIRST_NUMBER;
        for (TypeRegistry.Entry entry : entries) {
            if (!entry.isEnum() && !entry.isSkipped())
                declarations.put(number, new Declaration(entry.name(), Component.layOut(entry.fields())));
            number++;
        }
        return declarations;
    }
}
