package io.driftwood.simulator.faults;

import java.util.Locale;

/** The kinds of fault. Each seed draws some of them, and leaves the others out so that those few go deep. */
public enum FaultKind {
    /** Some types of message are slower than others, for the whole storm. */
    DELAY,
    LOSS,
    DUPLICATION,
    /** A few frames arrive up to seconds late. */
    REORDERING,
    /** One type of message is held up at some hosts, and then let go. */
    STALL,
    /** Two-way, one-way and partial cuts. */
    CUT,
    /** A process's connections break. */
    RESET,
    /** One group hears nothing, on any node. */
    GROUP_OUTAGE,
    /** A whole node, or one of its loops. */
    PAUSE,
    /** A slow loop or a slow disk. */
    SLOW,
    /** Unsynced writes are lost or torn. */
    CRASH,
    /** A graceful stop, and a start. */
    RESTART,
    /** After the storm: a graceful stop while another member of a shard is away. See {@link StopScenes}. */
    STOP_BESIDE_ABSENCE,
    /** Every node at once. */
    POWER_CUT,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPTION,
    FULL_DISK,
    /** Writes fail. */
    DISK_ERRORS,
    /** A node and its disk, for good. */
    GONE,
    JOIN,
    /** An operator moves every member off a node. */
    DRAIN,
    PROGRAM_PAUSE,
    PROGRAM_CUT,
    PROGRAM_DEATH,
    PROGRAM_CLOSE,
    /** A program is cut off from the directory alone, expires, and carries on. */
    ZOMBIE,
    /** After the storm: one shard or one program is wholly absent, and new garbage must go on being reclaimed. */
    CLEAN_OUTAGE,
    /** After the storm: a node is gone for good while others restart, and an operator forces its groups on. */
    LOST_MAJORITY,
    /** A program reaches the directory but not some shards. After the storm, full cycles must go on in spite of it. */
    PROGRAM_HALF_CUT,
    /** After the storm: a leader is cut off from the nodes, and read from just after its successor has taken a write. */
    DEPOSED_LEADER,
    /** A program is cut off from the coordinator's node alone. After the storm, full cycles must go on in spite of it. */
    PROGRAM_COORDINATOR_CUT,
    /** Files can't be opened or read on several nodes at once, often while one of them or all are starting. */
    READ_ERRORS,
    /** After the storm: one link between two nodes is cut, one way or both, and full cycles must go on in spite of it. */
    LINK_CUT,
    /** After the storm: while one disk is being refilled, a second is away for a while. */
    SECOND_EMPTY_DISK,
    /** After the storm: a node stays down across two replacements, and returns after a power cut with an old disk. */
    FORMER_MEMBERS,
    /** After the storm: each of a shard's disks in turn is damaged under its running node, and then the power fails. */
    UNSEEN_DAMAGE,
    /** After the storm: a node's log loses the end of what it has synced, often in a power cut. */
    LOST_END,
    /** At the very end: a new cluster is founded on the disks as they were in the storm, some of them older or lost. */
    FOUNDING;

    /** As on the command line, such as {@code power-cut}. */
    public String word() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static FaultKind of(String word) {
        for (FaultKind fault : values()) if (fault.word().equals(word)) return fault;
        throw new IllegalArgumentException("there is no fault called '" + word + "'");
    }

    /** Whether it strikes at a moment, rather than lasting for a whole part of the run. */
    public boolean isStrike() {
        return switch (this) {
            case DELAY,
                    LOSS,
                    DUPLICATION,
                    REORDERING,
                    CLEAN_OUTAGE,
                    LOST_MAJORITY,
                    DEPOSED_LEADER,
                    LINK_CUT,
                    STOP_BESIDE_ABSENCE,
                    FOUNDING -> false;
            default -> !isDiskScene();
        };
    }

    /** See {@link DiskScenes}. */
    public boolean isDiskScene() {
        return this == SECOND_EMPTY_DISK || this == FORMER_MEMBERS || this == UNSEEN_DAMAGE || this == LOST_END;
    }
}
