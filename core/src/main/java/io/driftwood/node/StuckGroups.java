package io.driftwood.node;

import io.driftwood.directory.status.StatusFormat;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.recovery.Outlook;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The groups here that can't go on by themselves. Any restart of two members looks so for a while, so it must last for the grace period. */
final class StuckGroups {
    private final long graceNs;
    private Map<Integer, Long> sinceNs = Map.of();

    StuckGroups(long graceNs) {
        this.graceNs = graceNs;
    }

    void observe(List<MemberStatus> members, long nowNs) {
        Map<Integer, Long> next = new TreeMap<>();
        for (MemberStatus member : members)
            if (member.outlook().verdict() != Outlook.Verdict.NEEDS_NOTHING)
                next.put(member.group(), sinceNs.getOrDefault(member.group(), nowNs));
        sinceNs = next;
    }

    List<String> problems(long nowNs) {
        return sinceNs.entrySet().stream()
                .filter(stuck -> nowNs - stuck.getValue() >= graceNs)
                .map(stuck -> StatusFormat.capital(StatusFormat.group(stuck.getKey()))
                        + " can't go on by itself. See `driftwood status`.")
                .toList();
    }
}
