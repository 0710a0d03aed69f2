package io.driftwood.torture;

import java.util.List;
import java.util.Locale;

/** What happens in a round while the loads run. */
enum Scenario {
    /** The measured pause, and then faults one at a time. */
    ONE_NODE_PAUSED,
    ALONE,
    OVERLAPPING,
    SHARD_OUTAGE,
    PROGRAM_OUTAGE,
    /** A rolling restart and a drain. */
    MAINTENANCE,
    /** A program that reaches the coordinator, and not some shard. */
    PROGRAM_HALF_CUT,
    DIRECTORY_OUTAGE,
    /** A program with the default lease is killed while the heap is tight. */
    DEAD_PROGRAM,
    /** One node can't reach the coordinator, and reaches all else. */
    COORDINATOR_LINK_CUT,
    /** Programs are paused and killed while they commit. */
    MID_COMMIT,
    /** A program offers twice what the nodes can do. */
    OVERLOAD,
    /** Replans keep their shipments, on a shard with millions of references. */
    LARGE_HEAP,
    /** Programs are interrupted, close with calls under way, and rejoin. */
    DEPARTURES,
    /** A hostile client sends few bytes that cost much. */
    COSTLY_ATTACKS,
    /** Backups are taken among faults, restored and read. */
    BACKUPS,
    /** Nodes keep restarting and programs keep dying, while the heap is tight. */
    CHURN,
    COORDINATOR_CUT,
    TICKETS,
    RESTORE,
    NEW_CREDENTIALS,
    /** Somebody else is breaking the cluster, at times that we don't know. */
    OUTSIDE_FAULTS;

    /** These are played only when they are named. They bring their own faults, and have no calm spell. */
    static List<Scenario> onRequest() {
        return List.of(CHURN, COORDINATOR_CUT, TICKETS, RESTORE, NEW_CREDENTIALS);
    }

    boolean hasCalmSpell() {
        return this != OUTSIDE_FAULTS && !onRequest().contains(this);
    }

    /** How many faults from the deck go on at once, after whatever is staged. */
    int lanes() {
        return switch (this) {
            case ONE_NODE_PAUSED, ALONE -> 1;
            case OVERLAPPING -> 3;
            case SHARD_OUTAGE, PROGRAM_OUTAGE, MAINTENANCE, PROGRAM_HALF_CUT, DIRECTORY_OUTAGE, OUTSIDE_FAULTS -> 0;
            case OVERLOAD, LARGE_HEAP, DEPARTURES, COSTLY_ATTACKS, BACKUPS, CHURN -> 0;
            case MID_COMMIT, DEAD_PROGRAM, COORDINATOR_LINK_CUT, COORDINATOR_CUT, TICKETS, RESTORE, NEW_CREDENTIALS ->
                0;
        };
    }

    String word() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
