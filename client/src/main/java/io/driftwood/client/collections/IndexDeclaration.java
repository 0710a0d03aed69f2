package io.driftwood.client.collections;

import io.driftwood.client.WrongTypeException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a map's header remembers of an index, as in {@code port from origin by String}. This is a stored format. After {@code from} comes
 * one of these:
 *
 * <ul>
 *   <li>A component's name. Clients of every protocol keep such an index up.
 *   <li>The form of its entries, a colon, and a {@link KeyPath}, as in {@code keys:legs[].from}. The path of a derived component begins
 *       with {@code =}. No component has a colon in its name, so a client of protocol 10 takes this for one that is missing, and writes
 *       nothing. A later client does the same with a form that it does not know.
 *   <li>Anything that begins with a question mark. This is a <b>legacy index</b>, whose keys came from a program's function. So is one
 *       with no {@code from} at all, which only converted data has.
 * </ul>
 *
 * @param keys see {@link KeyCodec#declaration}
 */
record IndexDeclaration(String name, @Nullable String from, String keys) {
    /** The form in which an entry points to the map's value. */
    private static final String VALUES = "values:";

    /** The form in which it points to the map's header, and so outlasts a value that has the same key (B13). */
    private static final String KEYS = "keys:";

    private static final String DERIVED = "=";
    private static final String FUNCTION = "?";
    private static final Pattern FORM = Pattern.compile("(\\S+)(?: from (\\S+))? by (.*)", Pattern.DOTALL);

    static IndexDeclaration of(Index<?, ?> index) {
        String from = index.isDerived ? null : index.path.component();
        if (from == null || !index.isCovering)
            from = (index.isCovering ? VALUES : KEYS) + (index.isDerived ? DERIVED : "") + index.path;
        return new IndexDeclaration(index.name, from, index.codec.declaration());
    }

    static IndexDeclaration parse(String line) {
        Matcher parts = FORM.matcher(line);
        if (!parts.matches()) throw new WrongTypeException("this is not a map: '" + line + "' declares no index");
        return new IndexDeclaration(parts.group(1), parts.group(2), parts.group(3));
    }

    byte[] toBytes() {
        return toString().getBytes(StandardCharsets.UTF_8);
    }

    boolean isConverted() {
        return from == null;
    }

    boolean isLegacy() {
        return from == null || from.startsWith(FUNCTION);
    }

    boolean isKeyOnly() {
        return from != null && from.startsWith(KEYS);
    }

    boolean isDerived() {
        return from != null && (from.startsWith(KEYS + DERIVED) || from.startsWith(VALUES + DERIVED));
    }

    /** Null for a legacy index, and for one whose entries are of a later release's form. */
    @Nullable
    KeyPath path() {
        if (from == null || isLegacy()) return null;
        if (isKeyOnly() || from.startsWith(VALUES))
            return KeyPath.parse(from.substring(from.indexOf(':') + 1 + (isDerived() ? DERIVED.length() : 0)));
        return from.contains(":") ? null : KeyPath.to(from);
    }

    @Override
    public String toString() {
        return name + (from == null ? "" : " from " + from) + " by " + keys;
    }
}
