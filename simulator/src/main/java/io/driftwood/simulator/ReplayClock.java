package io.driftwood.simulator;

import io.driftwood.raft.MemberStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds up the time that a node has been seen to spend on replaying its logs. With a tiny cache, that takes a read of the disk for
 * each entry. Only the entries that a member had when it was first seen count, and each once.
 * So the sum is bounded, and a replay that is stuck earns nothing.
 */
final class ReplayClock {
    private final long readNs;
    private final Map<Integer, Backlog> backlogs = new HashMap<>();
    private long replayedNs;

    private record Backlog(long applied, long last) {}

    /** @param readNs the most that a read takes */
    ReplayClock(long readNs) {
        this.readNs = readNs;
    }

    /** @param sinceNs the time since the last look */
    void look(List<MemberStatus> members, long sinceNs) {
        long entries = 0;
        for (MemberStatus member : members) {
            Backlog before =
                    backlogs.getOrDefault(member.group(), new Backlog(member.appliedIndex(), member.lastIndex()));
            long applied = Math.max(before.applied, Math.min(member.appliedIndex(), before.last));
            entries += applied - before.applied;
            backlogs.put(member.group(), new Backlog(applied, before.last));
        }
        replayedNs += Math.min(sinceNs, entries * readNs);
    }

    long replayedNs() {
        return replayedNs;
    }
}
