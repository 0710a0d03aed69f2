package io.driftwood.client.typed;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Which of an object's fields a record's component takes. That follows from its declaration alone, so tools and retired
 * components need no class.
 */
enum Kind {
    /** A {@link Handle} or a {@code Ref}, in a reference field. */
    REFERENCE,
    /** A list of handles: a reference field, which points to one of the {@link Lists}. */
    HANDLE_LIST,
    /** A primitive, in a long field. */
    NUMBER,
    STRING,
    BYTES,
    /** {@link PlainValues}, in a byte field. */
    VALUE,
    /** The same, and a reference field for the list of its handles. A record counts, since it may gain a handle later. */
    VALUE_WITH_HANDLES;

    /** Each write to an indexed map asks for the kind of every component, and a heap has only so many types. */
    private static final Map<String, Kind> BY_TYPE = new ConcurrentHashMap<>();

    private static final Set<String> PRIMITIVES =
            Set.of("boolean", "byte", "short", "char", "int", "long", "float", "double");
    private static final Pattern MAY_HOLD_HANDLES = Pattern.compile("(^|[<,])(Handle<|Ref[,>]|record |sealed )");

    /** @param type such as {@code long} or {@code Handle<Port>} */
    static Kind of(String type) {
        Kind known = BY_TYPE.get(type);
        return known != null ? known : BY_TYPE.computeIfAbsent(type, Kind::parse);
    }

    private static Kind parse(String type) {
        if (type.equals("Ref") || type.startsWith("Handle<")) return REFERENCE;
        if (type.startsWith("List<Handle<")) return HANDLE_LIST;
        if (PRIMITIVES.contains(type)) return NUMBER;
        if (type.equals("String")) return STRING;
        if (type.equals("byte[]")) return BYTES;
        return MAY_HOLD_HANDLES.matcher(type).find() ? VALUE_WITH_HANDLES : VALUE;
    }

    boolean takesRef() {
        return this == REFERENCE || takesList();
    }

    boolean takesList() {
        return this == HANDLE_LIST || this == VALUE_WITH_HANDLES;
    }

    boolean takesBytes() {
        return this == STRING || this == BYTES || this == VALUE || this == VALUE_WITH_HANDLES;
    }
}
