package io.driftwood.directory;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * What makes a node part of a cluster: its map, and the secret that programs' keys are made from. The secret passes
 * only between nodes.
 */
public record Charter(byte[] secret, ClusterMap map) {
    public static final int SECRET_BYTES = 32;
    public static final Charter NONE = new Charter(new byte[0], ClusterMap.EMPTY);

    public boolean isNone() {
        return map.cluster() == 0;
    }

    public void write(Writer out) {
        map.write(out.bytes(secret));
    }

    public static Charter read(Reader in) {
        return new Charter(in.bytes(), ClusterMap.read(in));
    }
}
