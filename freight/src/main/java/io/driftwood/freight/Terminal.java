package io.driftwood.freight;

import io.driftwood.client.typed.Immutable;

/** A port or a depot. There are few, and the busiest are pointed to from millions of legs. */
@Immutable
public record Terminal(int number, String name) {}
