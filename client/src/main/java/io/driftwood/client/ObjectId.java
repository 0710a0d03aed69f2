package io.driftwood.client;

import io.driftwood.wire.ObjectIds;
import io.driftwood.wire.Refs;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object's id together with its cluster's, which is the form to keep outside the heap. It never names another object, even after a
 * restore: the restored cluster refuses it. It stays the same through migrations and salvages, and keeps nothing alive.
 *
 * @param id as {@link Ref#id} gives it
 */
public record ObjectId(long cluster, long id) {
    private static final Pattern TEXT = Pattern.compile("(.*)@(\\p{XDigit}{16})");

    /**
     * Reads what {@link #toString} gives.
     *
     * @throws IllegalArgumentException if the text is anything else
     */
    public static ObjectId parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches())
            throw new IllegalArgumentException(
                    "'" + text
                            + "' is not an id of the form shard:slot:generation@cluster, with 16 hexadecimal digits for the cluster");
        return new ObjectId(HexFormat.fromHexDigitsToLong(parts.group(2)), Refs.parse(parts.group(1)));
    }

    /** As {@code shard:slot:generation@cluster}, which {@code driftwood get} and {@code why} take too. */
    @Override
    public String toString() {
        return ObjectIds.format(cluster, id);
    }
}
