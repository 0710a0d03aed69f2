package io.driftwood.client.typed;

import java.util.List;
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
 * @param readAs null unless it may be an earlier state of what it replaces. Then it is some of its components as they were read, and the
 *     others left out. An object that has those may be its successor, in which an empty component has been cleared
 */
public record Naming(
        boolean isNamed,
        @Nullable Map<String, Set<String>> known,
        Set<String> carried,
        boolean isPutBack,
        @Nullable List<?> readAs) {
    public static final Naming NAMED = new Naming(true, null, Set.of(), false, null);
    public static final Naming UNNAMED = new Naming(false, null, Set.of(), false, null);
}
