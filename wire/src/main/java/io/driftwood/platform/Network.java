package io.driftwood.platform;

/** Opens links to nodes. */
public interface Network {
    /** The one outgoing link to {@code host:port}. It connects when first used, and again after any failure. */
    Link link(String address);

    /** A link to this address may be needed some day. What it will need, such as what a name stands for, can be learnt now. */
    default void expect(String address) {}

    default Grouping grouping() {
        return Grouping.MEASURED;
    }
}
