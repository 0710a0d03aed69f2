package io.driftwood.node;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The anchors of a simulated machine, on which one node runs at a time. */
public final class MemoryAnchors implements AnchorStore {
    private final Map<String, byte[]> anchors = new TreeMap<>();

    @Override
    public SortedMap<String, byte[]> idle() {
        return new TreeMap<>(anchors);
    }

    @Override
    public Page put(String name, byte[] bytes, List<String> replaced) {
        anchors.put(name, bytes);
        replaced.forEach(anchors::remove);
        return new Page(ByteBuffer.wrap(bytes));
    }
}
