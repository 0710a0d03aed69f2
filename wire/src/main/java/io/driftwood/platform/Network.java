package io.driftwood.platform;

/** Opens links to nodes. */
public interface Network {
    /** The one outgoing link to {@code host:port}. It connects when first used, and again after any failure. */
    Link link(String address);

    default Grouping grouping() {
        return Grouping.MEASURED;
    }
}
