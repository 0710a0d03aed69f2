package io.driftwood.heap;

import io.driftwood.wire.Refs;

/** A size class and a generation in one int: {@code | class: 8 | generation: 24 |}. */
final class Tags {
    static final int BYTES = Integer.BYTES;

    private Tags() {}

    static int of(int sizeClass, int generation) {
        return (sizeClass << Refs.GENERATION_BITS) | generation;
    }

    static int sizeClass(int tag) {
        return tag >>> Refs.GENERATION_BITS;
    }

    static int generation(int tag) {
        return tag & ((1 << Refs.GENERATION_BITS) - 1);
    }
}
