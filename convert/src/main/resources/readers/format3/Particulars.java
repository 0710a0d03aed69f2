package io.driftwood.shard;

import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;

/**
 * What the readers need to know of format 3, all of which holds for format 2 too. It had no seal, and no record of its log's end. So
 * a conversion can tell no more of those than the release could. Nor did a cluster have a name.
 */
final class Particulars {
    private static final int COUNT_BITS = 20;

    private Particulars() {}

    static void checkFiles(ReadOnlyNode node) {}

    static boolean mayHaveLostItsEnd(Storage storage, boolean hasEntries) {
        return false;
    }

    static String readName(Reader owner) {
        return "";
    }

    /** It kept no word of whether a forced recovery lost writes. */
    static boolean hadLoss(ClusterMap map) {
        return map.shards().stream().anyMatch(shard -> shard.epoch() > 0);
    }

    static boolean awaitsOperator(ClusterMap map) {
        return false;
    }

    static int bytesBeforeFrame(RecordKind kind) {
        return kind == RecordKind.WRITE ? 0 : -1;
    }

    static int tokenOf(Pins.Ticket ticket) {
        return 0;
    }

    static int baseGeneration(ShardState state) {
        return state.heap.epoch() << COUNT_BITS;
    }
}
