package io.driftwood.client;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link io.driftwood.wire.TableLayout table} had for a key, at one instant. Collections are made of tables.
 *
 * @param entries how many the table had
 * @param value null if it had none
 * @param view the value as it was read, if that was asked for
 */
public record Lookup(
        Ref table,
        long tag,
        int entries,
        @Nullable Ref value,
        @Nullable View view) {}
