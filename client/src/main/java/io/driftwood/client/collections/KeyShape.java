package io.driftwood.client.collections;

import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.StoredRecord;
import io.driftwood.client.typed.StoredValue;
import io.driftwood.wire.Writer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The type of an index's keys, from the heap's own words for it. It needs no class of the program's, so every program makes the same key
 * of a stored value, even one that has it with another width.
 *
 * @param component what a record calls it, if it is a part of one
 * @param kind the {@link KeyCodec#name} of the type
 * @param typeName what the heap calls it, if it is an enum or a record
 * @param simple null unless it is of one of the JDK's types
 * @param parts of a record
 */
record KeyShape(
        String component,
        String kind,
        String typeName,
        @Nullable Class<?> simple,
        List<KeyShape> parts) {
    private static final String AS = " as ";

    /** @param keys a {@link KeyCodec#declaration}, such as {@code (String, enum) as Berth(port,side:Side)} */
    static KeyShape of(String keys) {
        int at = keys.indexOf(AS);
        return at < 0 ? of("", keys, "") : of("", keys.substring(0, at), keys.substring(at + AS.length()));
    }

    private static KeyShape of(String component, String kind, String meaning) {
        int open = meaning.indexOf('(');
        if (open < 0) {
            // The two have the same keys, so a fraction fits where whole numbers were.
            Class<?> simple = kind.equals("BigInteger")
                    ? BigDecimal.class
                    : KeyCodec.named(kind).map(KeyCodec::type).orElse(null);
            return new KeyShape(component, kind, meaning, simple, List.of());
        }
        List<String> kinds = inBrackets(kind);
        List<KeyShape> parts = new ArrayList<>();
        for (String part : inBrackets(meaning.substring(open))) {
            String[] halves = part.split(":", 2);
            parts.add(of(halves[0], kinds.get(parts.size()), halves.length > 1 ? halves[1] : ""));
        }
        return new KeyShape(component, kind, meaning.substring(0, open), null, parts);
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

    /** The bytes that a {@link KeyCodec} would give, or null if the value or any part of it is null. */
    byte @Nullable [] keyOf(StoredValue value) {
        if (simple != null) return encode(value.simple(simple));
        if (kind.equals("enum")) return encode(value.constant(typeName));
        if (kind.equals("Handle")) return encode(value.handle());
        if (!kind.startsWith("(")) throw new DeclarationException("no key is of type " + kind);
        StoredRecord record = value.record(typeName);
        if (record == null) return null;
        // It goes on past a null, so that a specimen has every part's type checked.
        List<byte @Nullable []> keys = new ArrayList<>();
        for (KeyShape part : parts) keys.add(part.keyOf(record.get(part.component)));
        return join(keys);
    }

    /** A record's key is those of its parts, one after another. */
    static byte @Nullable [] join(List<byte @Nullable []> parts) {
        Writer out = new Writer();
        for (byte[] part : parts) {
            if (part == null) return null;
            out.raw(part, 0, part.length);
        }
        KeyCodec.checkLength(out.length());
        return out.toArray();
    }

    private static byte @Nullable [] encode(@Nullable Object key) {
        return key == null ? null : KeyCodec.encodeAlone(key);
    }
}
