package io.driftwood.gc;

import java.util.function.Consumer;

/** A shard, as the coordinator's commands reach it. */
public interface GcCommandHandler {
    /**
     * Obeys and then answers, later. It stays silent if it does not lead, or stops leading first.
     *
     * @param verdictTerm with a SWEEP, the term in which this shard was found passive
     */
    void command(GcCommand command, long verdictTerm, Consumer<ShardGcStatus> reply);
}
