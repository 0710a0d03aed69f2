package io.driftwood.freight;

/** A port or a depot. There are few, and the busiest are pointed to from millions of legs. */
public record Terminal(int number, String name) {}
