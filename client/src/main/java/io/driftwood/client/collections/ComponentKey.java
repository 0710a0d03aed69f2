package io.driftwood.client.collections;

import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.wire.Writer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes an index's key of a stored component, from the heap's own words for the two. It needs no class of the program's, so every
 * program gets the same key, even one whose record lacks the component, or has it with another width.
 *
 * @param kind the {@link KeyCodec#name} of the key's type
 * @param typeName what the heap calls it, if it is an enum or a record
 * @param simple null unless it is of one of the JDK's types
 * @param parts of a record
 */
record ComponentKey(
        String component,
        String kind,
        String typeName,
        @Nullable Class<?> simple,
        List<ComponentKey> parts) {
    private static final String AS = " as ";

    /** @param keys a {@link KeyCodec#declaration}, such as {@code (String, enum) as Berth(port,side:Side)} */
    static ComponentKey of(String component, String keys) {
        int at = keys.indexOf(AS);
        return at < 0
                ? of(component, keys, "")
                : of(component, keys.substring(0, at), keys.substring(at + AS.length()));
    }

    private static ComponentKey of(String component, String kind, String meaning) {
        int open = meaning.indexOf('(');
        if (open < 0) {
            // The two have the same keys, so a fraction fits where whole numbers were.
            Class<?> simple = kind.equals("BigInteger")
                    ? BigDecimal.class
                    : KeyCodec.named(kind).map(KeyCodec::type).orElse(null);
            return new ComponentKey(component, kind, meaning, simple, List.of());
        }
        List<String> kinds = inBrackets(kind);
        List<ComponentKey> parts = new ArrayList<>();
        for (String part : inBrackets(meaning.substring(open))) {
            String[] halves = part.split(":", 2);
            parts.add(of(halves[0], kinds.get(parts.size()), halves.length > 1 ? halves[1] : ""));
        }
        return new ComponentKey(component, kind, meaning.substring(0, open), null, parts);
    }

    /** {@code (a, (b, c))} has {@code a} and {@code (b, c)}. */
    private static List<String> inBrackets(String text) {
        List<String> items = new ArrayList<>();
        for (int at = 1, start = 1, depth = 0; at < text.length(); at++) {
            char next = text.charAt(at);
            if (depth == 0 && (next == ',' || next == ')')) {
                if (at > start) items.add(text.substring(start, at).strip());
                start = at + 1;
            } else if (next == '(') depth++;
            else if (next == ')') depth--;
        }
        return items;
    }

    /** The bytes that a {@link KeyCodec} would give, or null if the component or any part of it is null. */
    byte @Nullable [] in(StoredRecord holder) {
        if (holder.isCoded(component)) return encode(holder.decoded(component));
        if (simple != null) return encode(holder.simple(component, simple));
        if (kind.equals("enum")) return encode(holder.constant(component, typeName));
        if (kind.equals("Handle")) return encode(holder.handle(component));
        if (!kind.startsWith("(")) throw new DeclarationException("no key is of type " + kind);
        StoredRecord nested = holder.nested(component, typeName);
        if (nested == null) return null;
        Writer out = new Writer();
        for (ComponentKey part : parts) {
            byte[] bytes = part.in(nested);
            if (bytes == null) return null;
            out.raw(bytes, 0, bytes.length);
        }
        KeyCodec.checkLength(out.length());
        return out.toArray();
    }

    /** Throws if this program has given a part of the key as null. One that its record lacks is not its fault. */
    void checkOwnParts(StoredRecord holder) {
        StoredRecord nested = parts.isEmpty() || holder.isCoded(component) ? null : holder.nested(component, typeName);
        if (nested == null) return;
        for (ComponentKey part : parts) {
            if (nested.isOwnNull(part.component)) throw new NullPointerException(KeyCodec.NO_NULLS);
            part.checkOwnParts(nested);
        }
    }

    private static byte @Nullable [] encode(@Nullable Object key) {
        return key == null ? null : KeyCodec.encodeAlone(key);
    }
}
