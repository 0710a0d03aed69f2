package io.driftwood.client.collections;

import org.jspecify.annotations.Nullable;

/** For tools: a {@link Range} of plain keys, which meet every condition that is not null. A record's may be only its first parts. */
public record PlainRange(
        @Nullable Object atLeast,
        @Nullable Object above,
        @Nullable Object atMost,
        @Nullable Object below,
        @Nullable String prefix,
        boolean isDescending) {
    public static final PlainRange ALL = new PlainRange(null, null, null, null, null, false);
}
