package io.driftwood.node;

import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;

/**
 * Which cluster one of a node's further logs belongs to. The first has the {@link SavedCluster}. Without this, a log that was put
 * back from before a salvage would pass for an old log of the new cluster, though its terms and indexes have been used again.
 */
final class LogOwner {
    private static final String RECORD = "owner";

    private LogOwner() {}

    /** 0 if it does not say. */
    static long of(Storage storage) {
        byte[] saved = storage.record(RECORD);
        return saved == null ? 0 : Reader.of(saved).i64();
    }

    static boolean isOtherThan(long cluster, Storage storage) {
        return of(storage) != 0 && of(storage) != cluster;
    }

    /** Names the cluster, once all that is in the log now is durable. */
    static void save(long cluster, Storage storage, Runnable whenDurable) {
        storage.whenDurable(
                storage.position(),
                () -> storage.putRecord(RECORD, new Writer().i64(cluster).toArray(), whenDurable));
    }

    /** R8. Each group goes on as from a lost disk, and the files stay until it has been refilled. */
    static void setCopiesAside(Storage storage) {
        for (GroupLog stored : storage.groups()) {
            var log = new RaftLog(stored.id(), storage, new EntryCache(1));
            log.startAgain("its log is another cluster's", List.of());
            log.handBack();
        }
    }
}
