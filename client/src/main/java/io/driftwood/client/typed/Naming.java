package io.driftwood.client.typed;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * For tools: what a {@link PlainRecord} says of its own record, and of others that it may replace.
 *
 * @param isNamed false if it is of whichever record it replaces
 * @param known the records that its writer knows of, each with the components that it knows. Null if the writer has not said
 * @param carried the components that its writer has no place for, and only sends back as it read them
 * @param isPutBack whether it is a map's value that goes where it was read. What is there now is then the later news of those
 */
public record Naming(
        boolean isNamed, @Nullable Map<String, Set<String>> known, Set<String> carried, boolean isPutBack) {
    public static final Naming NAMED = new Naming(true, null, Set.of(), false);
    public static final Naming UNNAMED = new Naming(false, null, Set.of(), false);
}
