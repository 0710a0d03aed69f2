package io.driftwood.wire;

/** Cheap checks that stay on in production. A node that fails one stops: the other members have the data. */
public final class Invariants {
    private Invariants() {}

    public static void check(boolean holds, String invariant) {
        if (!holds) throw new AssertionError("invariant broken: " + invariant);
    }
}
