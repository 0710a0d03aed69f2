package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a node that has restarted with less memory within it, by leaving the state of some members on the disk until they
 * have been placed elsewhere. Such a member keeps its log and takes part in a recovery, but is not promoted. It is loaded after
 * all if it is elected, or if no other node has been found for it in time: a third copy matters more than the limit (M2).
 */
final class RestoreLimit {
    private final RaftContext context;
    private final RestoreRoom room;
    private final long untilNs;

    /** By group. A log does not tell how large its state is, so that is learned by loading it until it is too large. */
    private final Map<Integer, Long> knownBytes = new HashMap<>();

    /** By group: what was committed when its member first caught up. */
    private final Map<Integer, Long> caughtUpIndex = new HashMap<>();

    /** What this loop has of the room. */
    private long takenBytes;

    /** All its members have been loaded in full, and stay so. */
    private boolean isSettled;

    RestoreLimit(RaftContext context, RestoreRoom room, long waitNs) {
        this.context = context;
        this.room = room;
        untilNs = context.nowNs() + waitNs;
    }

    /** Decides whose state is in memory for the next slice of work. Returns false once there is no more to decide. */
    boolean review(List<Member> members) {
        // What is loaded comes before what is not, or two that were growing would take turns to start again.
        Comparator<Member> firstServed = Comparator.<Member, Boolean>comparing(member -> !isNeeded(member))
                .thenComparing(member -> !isPlacedHere(member))
                .thenComparing(member -> member.applier().isUnloaded())
                .thenComparingLong(this::bytes);
        for (Member member : members) measure(member);
        List<Member> loaded = takeRoom(members.stream().sorted(firstServed).toList());
        boolean isOver = true;
        for (Member member : members) {
            boolean loads = loaded.contains(member);
            if (loads == member.applier().isUnloaded()) {
                member.note(loads ? "is loaded after all" : "stays on the disk, for want of memory");
                member.applier().setUnloaded(!loads);
            }
            isOver &= loads && (!member.matters() || hasItsFullSize(member));
        }
        isSettled |= isOver;
        // Another loop may be waiting for the room of a member that leaves this one.
        return !isSettled || context.nowNs() - untilNs < 0;
    }

    /** Returns the members that have it. */
    private List<Member> takeRoom(List<Member> inOrder) {
        while (true) {
            long freeBytes = room.freeBytes();
            long wantedBytes = 0;
            List<Member> loaded = new ArrayList<>();
            for (Member member : inOrder) {
                if (!isSettled && !isNeeded(member) && wantedBytes + bytes(member) > freeBytes + takenBytes) continue;
                wantedBytes += bytes(member);
                loaded.add(member);
            }
            if (!room.take(wantedBytes - takenBytes, freeBytes)) continue;
            takenBytes = wantedBytes;
            return loaded;
        }
    }

    /** A member counts as caught up with megabytes still to apply, and those may be what takes the node over its limit. */
    private boolean hasItsFullSize(Member member) {
        if (!member.status().caughtUp()) return false;
        long index =
                caughtUpIndex.computeIfAbsent(member.id(), _ -> member.log().commitIndex());
        return member.applier().appliedIndex() >= index;
    }

    private void measure(Member member) {
        Applier applier = member.applier();
        StateMachine machine = applier.machine();
        long bytes = machine == null ? applier.checkpointer().currentBytes() : machine.sizeBytes();
        if (member.status().caughtUp()) knownBytes.put(member.id(), bytes);
        else knownBytes.merge(member.id(), bytes, Math::max);
    }

    private long bytes(Member member) {
        return knownBytes.getOrDefault(member.id(), 0L);
    }

    private boolean isNeeded(Member member) {
        return member.isElected() || (isPlacedHere(member) && context.nowNs() - untilNs >= 0);
    }

    private boolean isPlacedHere(Member member) {
        GroupPlacement placement = member.placement();
        return placement == null || placement.nodes().contains(context.node());
    }
}
