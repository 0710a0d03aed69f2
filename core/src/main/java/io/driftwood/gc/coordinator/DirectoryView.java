package io.driftwood.gc.coordinator;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Writer;
import java.util.function.LongConsumer;

/**
 * The directory, as the coordinator of cycles sees it during one term of leadership. A callback runs later, never
 * within the call, and is dropped if that term ends first.
 */
public interface DirectoryView {
    /** U1: the version that is in force. */
    int protocol();

    /** The open shards, in order, as last applied. */
    int[] openShards();

    /** Shards that have been placed and are not open yet. Only the coordinator of cycles opens them (G7). */
    int[] openingShards();

    /** If a shard has heard of a later program than the directory has, expires all that another past may have admitted. */
    void skipPrograms(int highestSeen);

    /** Who has joined and who has expired, as last applied. Closing counts as expiry. */
    ExpiredPrograms programs();

    /** Runs the task when what is applied is known to be the latest (R2). */
    void confirm(Runnable task);

    /** Commits that these shards are open. Any that has been given up meanwhile stays so. */
    void open(int[] shards, Runnable done);

    /**
     * Commits a new cycle number, higher than any before, with the outage boundary that joining programs are to take from now
     * on (Q1).
     *
     * @param highestSeen the highest that any shard has reported, which only a directory that has lost entries can lack
     * @param boundary NONE, the current one, or one with the id {@link #NEW_BOUNDARY}, which is replaced by the number
     */
    void beginCycle(long highestSeen, OutageBoundary boundary, LongConsumer begun);

    long NEW_BOUNDARY = -1;

    /**
     * Whether every program that has expired or closed since the latest {@link #forgetDepartures} was either absent
     * from the current outage boundary or closed naming it (Q4). As last applied; it need not outlive this term.
     */
    boolean departuresKeptBoundary();

    void forgetDepartures();

    /** Q7: the current outage boundary, if it has been opened and every departure since has kept it. Otherwise NONE. */
    OutageBoundary inheritedBoundary();

    /** The number of the latest cycle to begin. */
    long latestCycle();

    /** Q6: what {@link #awaitReports} last committed for that cycle, in any term. */
    int[] awaitedReports();

    /** Commits whose reports the latest cycle still lacks. */
    void awaitReports(int[] programs, Runnable done);

    /** Commits that a cycle has ended with every one of its shards swept, for {@code status} to count. */
    void completeCycle(long cycle, boolean full, long tookMs);

    /** Sends on the link of the program's latest RENEW, if there is one. */
    void sendToProgram(int program, Writer frame);

    /** How long since the program was last heard from, or since this term began. */
    long silenceNs(int program);
}
