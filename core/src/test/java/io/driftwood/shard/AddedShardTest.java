package io.driftwood.shard;

import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import org.junit.jupiter.api.Test;

/** H9: a restored cluster gives a new shard a number that the former cluster may have given out after the backup. */
class AddedShardTest {
    @Test
    void itRepeatsNoneOfThatShardsReferences() {
        assertNotEquals(firstReference(false), firstReference(true));
    }

    private static long firstReference(boolean isRestored) {
        try (Rig rig = new Rig(64 << 20)) {
            ClusterMap map = rig.context.routes().map();
            Writer sent = new Writer();
            map.withProtocol(10)
                    .withFormer(isRestored)
                    .withVersion(map.version() + 1)
                    .write(sent);
            rig.context.routes().update(ClusterMap.read(Reader.of(sent.toArray())));
            rig.settle();
            return rig.allocate();
        }
    }
}
