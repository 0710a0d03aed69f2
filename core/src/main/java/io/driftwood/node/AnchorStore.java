package io.driftwood.node;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Where a machine keeps {@link Anchor}s: in memory that outlasts a process, and that no snapshot of a disk includes. */
public interface AnchorStore {
    /** Of a machine that keeps none. */
    AnchorStore NONE = new AnchorStore() {
        @Override
        public SortedMap<String, byte[]> idle() {
            return new TreeMap<>();
        }

        @Override
        public ByteBuffer put(String name, byte[] bytes, List<String> replaced) {
            return ByteBuffer.wrap(bytes);
        }
    };

    /** The anchors that no running node holds, by name. They are of any cluster. It blocks. */
    SortedMap<String, byte[]> idle();

    /**
     * Adds an anchor, which this node holds until it stops, and then removes those that it replaces. It blocks, but never fails.
     *
     * @return the anchor's own memory, so that a store there needs no call to the system
     */
    ByteBuffer put(String name, byte[] bytes, List<String> replaced);
}
