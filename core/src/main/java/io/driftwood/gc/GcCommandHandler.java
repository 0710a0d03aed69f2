package io.driftwood.gc;

import java.util.function.Consumer;

/** A shard, as the coordinator's commands reach it. */
public interface GcCommandHandler {
    /** Obeys and then answers, later. It stays silent if it does not lead, or stops leading first. */
    void command(GcCommand command, Consumer<ShardGcStatus> reply);
}
