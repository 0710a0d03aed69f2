package io.driftwood.client.typed;

import io.driftwood.client.View;

/** For tools: the type of a map's values if it is opened with no class. Reads give a {@link Found}, and writes take a {@link PlainRecord}. */
public interface Classless {
    /** An object as it was read. {@link HeapTypes} says what its fields mean. */
    record Found(View view) implements Classless {}
}
