package io.driftwood.client.typed;

import io.driftwood.client.View;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A component of a record as the heap remembers it, and its fields among an object's references, longs and byte strings.
 * Each is {@link #NONE} if it takes no such field.
 *
 * @param type such as {@code double} or {@code List<Handle<Port>>}
 */
public record Component(String name, String type, int refField, int longField, int bytesField) {
    public static final int NONE = -1;

    /** No text is this in UTF-8. */
    static final byte NULL_STRING = (byte) 0xFF;

    /** Each takes the next field of its rows. So one that is added at the end moves no other, and a layout is the same in every heap. */
    static List<Component> layOut(List<String> declarations) {
        List<Component> components = new ArrayList<>();
        int refs = 0;
        int longs = 0;
        int bytes = 0;
        for (String declaration : declarations) {
            String type = typeIn(declaration);
            Kind kind = Kind.of(type);
            components.add(new Component(
                    nameIn(declaration),
                    type,
                    kind.takesRef() ? refs++ : NONE,
                    kind == Kind.NUMBER ? longs++ : NONE,
                    kind.takesBytes() ? bytes++ : NONE));
        }
        return List.copyOf(components);
    }

    static String typeIn(String declaration) {
        return declaration.substring(0, declaration.lastIndexOf(' '));
    }

    static String nameIn(String declaration) {
        return declaration.substring(declaration.lastIndexOf(' ') + 1);
    }

    /** {@code Map<A,List<B>>} has {@code A} and {@code List<B>}. */
    static List<String> argumentsOf(String type) {
        int start = type.indexOf('<') + 1;
        int end = type.length() - 1;
        for (int at = start, depth = 0; at < end; at++) {
            char next = type.charAt(at);
            if (next == ',' && depth == 0) return List.of(type.substring(start, at), type.substring(at + 1, end));
            depth += next == '<' ? 1 : next == '>' ? -1 : 0;
        }
        return List.of(type.substring(start, end));
    }

    boolean isIn(View object) {
        return refField < object.refCount() && longField < object.longCount() && bytesField < object.bytesCount();
    }

    /** What its long field stands for. */
    public Object valueOf(long bits) {
        return switch (type) {
            case "boolean" -> bits != 0;
            case "char" -> (char) bits;
            case "float", "double" -> Double.longBitsToDouble(bits);
            default -> bits;
        };
    }

    /**
     * What its byte field stands for, in the JDK's own classes. Collections, maps and records are lists. A handle is its index in
     * the list that the reference field points to, as in {@code #0}.
     */
    public @Nullable Object valueOf(byte[] bytes) {
        return switch (Kind.of(type)) {
            case STRING -> isNullString(bytes) ? null : new String(bytes, StandardCharsets.UTF_8);
            case BYTES -> bytes;
            default ->
                bytes.length == 0 && type.matches("(List|Set|Map)<.*")
                        ? List.of()
                        : PlainValues.decode(bytes, index -> "#" + index);
        };
    }

    static boolean isNullString(byte[] bytes) {
        return bytes.length == 1 && bytes[0] == NULL_STRING;
    }
}
