package io.driftwood.wire;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link MessageType#ASK} can ask. Arguments are UTF-8 words with spaces between, and an answer is UTF-8 text for a
 * person unless it says otherwise here. Ask any node, as group 0, and follow redirects. A repeat does no harm.
 */
public enum AdminCommand {
    /** Answers a {@link ClusterStatus}. A node that can't find the coordinator answers as for {@link #NODE_STATUS}. */
    STATUS(false),
    /** Answers a {@link ClusterStatus} of what this node knows by itself. It is never redirected. */
    NODE_STATUS(false),
    /**
     * {@code NAME [force]}, asked of each seed: answers a {@link FoundingStatus}, unless the node is set up for a cluster
     * of another name. With {@code force}, a seed that is in no cluster will help to found one, until its process ends.
     */
    FOUND(true),

    /** Answers a {@link FoundingReport}: how far the cluster's founding has come, and what it has found to be lost. */
    FOUNDING(true),
    /** Starts a cycle soon. */
    COLLECT(false),
    /** Answers a list of {@link ClusterStatus.Program}. */
    PROGRAMS(false),
    /** {@code PROGRAM}: expires it now (T3). {@code silent MILLISECONDS}: all that have been silent so long. */
    EVICT(true),
    /** {@code NODE}, an id or an address: moves every member off it. {@code status} shows it DRAINED when done. */
    DRAIN(true),
    /** {@code NODE}: lets a drained node hold members again. */
    UNDRAIN(true),
    /**
     * {@code MILLISECONDS NODES}: holds off the repair of those nodes for so long, or with 0 no longer. {@code NODES} is {@code node},
     * {@code host}, {@code rack} or {@code zone}, and then an id, an address or a label.
     */
    MAINTENANCE(true),
    /** {@code NODES}: answers why they can't all be stopped now, or nothing if they can. It waits for fresh reports. */
    SAFE_TO_STOP(false),
    /**
     * Puts the newest version of the protocol that any node speaks in force, or refuses if some node or program does not speak it.
     * Repeat it for as long as the answer begins with {@link #SWITCHING}.
     */
    FINISH_UPGRADE(true),
    /** {@code NODE}: takes a node that holds nothing off the map. If it is still running, it joins again. */
    FORGET(true),
    /**
     * {@code SHARD [force]}, where shard 0 is the directory: lets a group that waits for an operator because of a lost
     * disk go on, if it can prove that it has every confirmed write (R4). Without {@code force} it only says what it would do.
     *
     * <p>{@code gone NODE,NODE... [force]}: answers a {@link RemovalPlan}. With {@code force} it also takes every step that
     * can be taken now, unless some group may have lost writes. Repeat it until the plan is empty.
     */
    RECOVER(true),
    /** One step of a salvage, for the node that is asked. It is never redirected, and only {@code driftwood salvage} speaks it. */
    SALVAGE(true),
    /** {@code SHARD PAGE}, asked of the shard's leader: answers a {@link HeldPage}. */
    HELD(true),
    /** {@code SHARD REF NUMBER}, asked of the shard's leader: issues a ticket of that number for an object that a salvage holds. */
    HELD_TICKET(true),
    /** {@code CLUSTER}, its id in decimal: ends the salvage's hold (H10). A later salvage has another id, so a late copy does no harm. */
    RELEASE_HELD(true),
    /** One step of a backup, which only {@code driftwood backup} speaks. With no arguments it answers the cluster's name and its latest map. */
    BACKUP(true),
    /** {@code SHARD WORD}, asked of the leader of the roots' shard: carries out a {@link RootCommand}, and answers a {@link RootsStatus}. */
    ROOTS(true),
    /** {@code SHARD REF...}, asked of the shard's leader: answers a list of {@link Referrer}. It scans the shard. */
    REFERRERS(true),
    /** {@code SHARD REF}, asked of the shard's leader: answers the object's {@link ObjectLayout}, without holding it. */
    OBJECT(true),
    /**
     * {@code SHARD NUMBER MILLISECONDS}, asked of the shard's leader: samples its requests for so long. Repeat it, with the same number, until
     * the answer is not empty. That is a {@code ShardSample}.
     */
    SAMPLE(true),
    /** {@code SHARD NUMBER}: likewise, scans the shard, and answers a {@code ShardUsage}. */
    USAGE(true),
    /** Answers a list of {@code RecentAttempts}. */
    ATTEMPTS(true);

    /** The refusal of a word that names no command. */
    public static final String UNKNOWN = "This node does not know that command.";

    /** How a refusal begins, if a question for a shard was put to another node than its leader. */
    public static final String NOT_THE_LEADER = "This node does not lead shard ";

    /** How a refusal of {@link #OBJECT} begins, if the object is not in the heap. */
    public static final String NO_SUCH_OBJECT = "There is no such object. It may have been freed.";

    /** Likewise, if it is not, and its reference is from before a loss. */
    public static final String LOST_OBJECT =
            "The object is lost. It was made before a salvage, and did not survive that or has been freed since.";

    /** Likewise, if it holds writes that may yet be undone. */
    public static final String LOCKED_OBJECT = "The object is locked by a transaction";

    /** X4. The start of the refusal of an {@link #OBJECT} that is blank, which may pass in the same way. */
    public static final String BLANK_OBJECT = "The object is blank";

    /** How a refusal ends if the coordinator has only just begun. It has done nothing, and will soon be able to tell. */
    public static final String TOO_SOON = "had time to report. Try again.";

    /** How the answer to {@link #FINISH_UPGRADE} begins, until every shard and running node has the new version. */
    public static final String SWITCHING = "The cluster is switching to protocol version ";

    private final boolean operatorsOnly;

    AdminCommand(boolean operatorsOnly) {
        this.operatorsOnly = operatorsOnly;
    }

    public boolean isOperatorsOnly() {
        return operatorsOnly;
    }

    /** Whether a copy that came late could do harm, so that it is sent with a {@link CommandStamp}. */
    public boolean isStamped() {
        return this == EVICT || this == DRAIN || this == UNDRAIN || this == MAINTENANCE || this == ROOTS;
    }

    /** As it goes on the wire, such as {@code node-status}. */
    public String word() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static @Nullable AdminCommand of(String word) {
        for (AdminCommand command : values()) {
            if (command.word().equals(word)) return command;
        }
        return null;
    }
}
