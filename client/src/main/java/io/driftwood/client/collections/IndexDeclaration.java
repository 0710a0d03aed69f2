package io.driftwood.client.collections;

import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.typed.Floats;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a map's header remembers of an index, as in {@code port from origin by String}. This is a stored format.
 *
 * @param from the component that is the key. For any other function it is a question mark, and then the {@link Floats} of the program that
 *     added the index, with commas between them. Earlier releases left out those, and the earliest all of it. Any
 *     {@link RoundingMarks} follow an exclamation mark
 * @param keys see {@link KeyCodec#declaration}
 */
record IndexDeclaration(String name, @Nullable String from, String keys) {
    private static final String FUNCTION = "?";
    private static final String MARKS = "!";
    private static final Pattern FORM = Pattern.compile("(\\S+)(?: from (\\S+))? by (.*)", Pattern.DOTALL);
    private static final Pattern FLOAT = Pattern.compile("[^?,]+");

    static IndexDeclaration of(Index<?, ?> index, Class<?> values) {
        String from = index.component != null ? index.component : FUNCTION + String.join(",", Floats.in(values));
        return new IndexDeclaration(index.name, from, index.codec.declaration());
    }

    static IndexDeclaration in(View header, int field) {
        return parse(header.getString(field));
    }

    static IndexDeclaration parse(String line) {
        Matcher parts = FORM.matcher(line);
        if (!parts.matches()) throw new WrongTypeException("this is not a map: '" + line + "' declares no index");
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
        return componentsIn(0);
    }

    /** Some entry would have other keys if these were floats. */
    Set<String> unrounded() {
        return componentsIn(1);
    }

    IndexDeclaration withUnrounded(Set<String> components) {
        Set<String> all = new TreeSet<>(components);
        all.addAll(unrounded());
        return new IndexDeclaration(name, FUNCTION + String.join(",", floats()) + MARKS + String.join(",", all), keys);
    }

    private Set<String> componentsIn(int part) {
        if (from == null || !from.startsWith(FUNCTION)) return Set.of();
        return FLOAT.matcher((from + MARKS).split(MARKS, -1)[part])
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
