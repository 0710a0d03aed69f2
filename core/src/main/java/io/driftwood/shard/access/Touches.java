package io.driftwood.shard.access;

/** Is told which objects a request uses, perhaps several times each. It must change nothing in the shard. */
public interface Touches {
    void read(long ref);

    /** It is about to write the object, unless it fails. */
    void write(long ref);
}
