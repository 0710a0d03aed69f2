package io.driftwood.collector;

import java.util.function.Consumer;

/** A shard, as the coordinator's commands reach it. */
public interface Participant {
    /**
     * Obeys and then answers, later. It stays silent if it does not lead, or stops leading first.
     *
     * @param verdictTerm with a SWEEP, the term in which this shard was found quiet
     */
    void command(Command command, long verdictTerm, Consumer<Answer> reply);
}
