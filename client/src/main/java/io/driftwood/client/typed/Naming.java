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
 */
public record Naming(boolean isNamed, @Nullable Map<String, Set<String>> known, Set<String> carried, Return putBack) {
    public static final Naming NAMED = new Naming(true, null, Set.of(), Return.NONE);
    public static final Naming UNNAMED = new Naming(false, null, Set.of(), Return.NONE);

    /** Whether a map's value goes under the key that it was read by. */
    public enum Return {
        NONE,

        /** It inherits what it only carries, as the changed copy that a Java program would have constructed does. */
        CHANGED,

        /** The same if the value there still looks like it, and the write so changes nothing. Otherwise it brings its own back. */
        UNCHANGED
    }
}
