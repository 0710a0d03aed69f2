package io.driftwood.client.collections;

import io.driftwood.client.View;
import io.driftwood.client.typed.Floats;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a map's header remembers of an index, as in {@code port from origin by String}. This is a stored format.
 *
 * @param from the component that is the key. For any other function it is a question mark, and then the {@link Floats} of the program that
 *     added the index, with commas between them. Earlier releases left out those, and the earliest all of it
 * @param keys see {@link KeyCodec#declaration}
 */
record IndexDeclaration(String name, @Nullable String from, String keys) {
    private static final String FUNCTION = "?";
    private static final Pattern FORM = Pattern.compile("(\\S+)(?: from (\\S+))? by (.*)", Pattern.DOTALL);
    private static final Pattern FLOAT = Pattern.compile("[^?,]+");

    static IndexDeclaration of(Index<?, ?> index, Class<?> values) {
        String from = index.component != null ? index.component : FUNCTION + String.join(",", Floats.in(values));
        return new IndexDeclaration(index.name, from, index.codec.declaration());
    }

    static IndexDeclaration in(View header, int field) {
        Matcher parts = FORM.matcher(header.getString(field));
        Parts.expect(header, parts.matches(), "a map");
        return new IndexDeclaration(parts.group(1), parts.group(2), parts.group(3));
    }

    byte[] toBytes() {
        return (name + " from " + from + " by " + keys).getBytes(StandardCharsets.UTF_8);
    }

    boolean isOfEarlierRelease() {
        return from == null;
    }

    @Nullable
    String component() {
        return from == null || from.startsWith(FUNCTION) ? null : from;
    }

    Set<String> floats() {
        if (from == null || !from.startsWith(FUNCTION)) return Set.of();
        return FLOAT.matcher(from).results().map(MatchResult::group).collect(Collectors.toSet());
    }
}
