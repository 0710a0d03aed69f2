package io.driftwood.storage;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers which reads and which kinds of write are failing or stalled, and says so once and not at every retry. */
final class DiskHealth {
    private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);

    /** How long a read or a write of the log that has failed waits before it is tried again. */
    static final long RETRY_NS = 100_000_000;

    enum Part {
        LOG,
        LOG_END,
        RECORDS,
        CHECKPOINTS
    }

    private final EnumMap<Part, String> failures = new EnumMap<>(Part.class);

    // A busy machine's syncs take a second or two. The last of a checkpoint, or a removal, may have gigabytes to do.
    private final StallWatch logWrite = new StallWatch("a write of its log", 5);
    private final StallWatch logBacklog = new StallWatch("writing all that waits for its log", 10);
    private final StallWatch bulk = new StallWatch("work on a checkpoint or another file", 20);
    private final StallWatch read = new StallWatch("a read", 5);

    /** By reader, oldest first. */
    private final Map<Object, String> readFailures = new LinkedHashMap<>();

    /** S11. */
    void watch(long nowNs, SharedLog log, MeteredDisk disk) {
        logWrite.look(nowNs, log.syncs(), log.syncs() + (log.pendingBytes() > 0 ? 1 : 0));
        logBacklog.look(nowNs, log.durable(), log.position());
        disk.show(Disk.IoQueue.BULK, bulk, nowNs);
        disk.show(Disk.IoQueue.READ, read, nowNs);
    }

    @Nullable
    String writeStall() {
        if (logWrite.stall() != null) return logWrite.stall();
        return logBacklog.stall() != null ? logBacklog.stall() : bulk.stall();
    }

    /** With null, the reader has succeeded, or no longer needs to. */
    void reportRead(Object reader, @Nullable String failure) {
        if (failure != null) {
            if (readFailures.isEmpty()) LOG.error("The node's disk can't be read, and it keeps trying: {}", failure);
            readFailures.put(reader, failure);
        } else if (!readFailures.isEmpty() && readFailures.remove(reader) != null && readFailures.isEmpty()) {
            LOG.info("No read of the node's disk is failing any more");
        }
    }

    @Nullable
    String readFailure() {
        return readFailures.isEmpty()
                ? read.stall()
                : readFailures.values().iterator().next();
    }

    void report(Part part, @Nullable String failure) {
        if (failure == null) {
            if (failures.remove(part) != null) LOG.info("The node's {} can be written again", words(part));
        } else if (failures.put(part, failure) == null) {
            LOG.error("The node's {} can't be written: {}", words(part), failure);
        }
    }

    private static String words(Part part) {
        return part.name().toLowerCase(Locale.ROOT).replace("_", "'s ");
    }

    /** Why no batch can become durable, or null. */
    @Nullable
    String logFailure() {
        return failures.containsKey(Part.LOG) ? failures.get(Part.LOG) : failures.get(Part.LOG_END);
    }

    @Nullable
    String failure(Part part) {
        return failures.get(part);
    }
}
