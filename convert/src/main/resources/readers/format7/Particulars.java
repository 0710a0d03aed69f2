package io.driftwood.shard;

import io.driftwood.server.disk.Seal;
import io.driftwood.shard.ReadOnlyNode.Refusal;
import io.driftwood.storage.Storage;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Reader;
import java.io.IOException;

/** What the readers need to know of format 7 alone. */
final class Particulars {
    private Particulars() {}

    /** Throws if the directory shows that it lacks something, in a way that opening its storage does not. */
    static void checkFiles(ReadOnlyNode node) throws IOException {
        Seal seal = Seal.read(node.directory);
        var files = Seal.measure(node.directory);
        files.keySet().retainAll(node.disk.list());
        String difference = seal == null ? null : seal.difference(files);
        if (difference != null) throw new Refusal("it is not as its node left it: " + difference);
        if (Seal.wasIncomplete(node.directory)) throw new Refusal("it is a copy that was incomplete");
    }

    static boolean mayHaveLostItsEnd(Storage storage, boolean hasEntries) {
        return storage.hasLostItsEnd() || (hasEntries && !storage.hadHeadRecord());
    }

    /** Reads what comes between the node's address and the cluster's identity, in the record "cluster". */
    static String readName(Reader owner) {
        String name = owner.string();
        owner.i64(); // The id of a cluster that it had begun to found.
        return name;
    }

    static boolean hadLoss(ClusterMap map) {
        return map.lost().lastEvicted() != 0;
    }

    static boolean awaitsOperator(ClusterMap map) {
        return map.lost().awaited() || !map.lost().leftOut().isEmpty();
    }

    /** How many bytes come between the program's id and its frame in a record of this kind, or -1 if it is no write. */
    static int bytesBeforeFrame(RecordKind kind) {
        return kind == RecordKind.WRITE ? 0 : kind == RecordKind.WRITE_WITH_TOKEN ? Integer.BYTES : -1;
    }

    static int tokenOf(Pins.Ticket ticket) {
        return ticket.token();
    }

    static int baseGeneration(ShardState state) {
        return state.heap.baseGeneration();
    }
}
