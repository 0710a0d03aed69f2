package io.driftwood.raft.message;

import io.driftwood.raft.config.Identity;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * R12. A restarted member can't vote until the others have added it, for which they must hear each other. So until then it
 * carries their messages around a silent link. No safety rule depends on the way that a message takes.
 */
public final class Bridges {
    private final Int2ObjectHashMap<Identity> byGroup = new Int2ObjectHashMap<>();
    private List<Integer> silent = List.of();

    /** The nodes that do not answer on their direct links. */
    public void setSilent(List<Integer> nodes) {
        silent = nodes;
    }

    /** That member is no voter, and is looking for a leader. */
    public void offer(int group, Identity member) {
        if (!silent.contains(member.node())) byGroup.put(group, member);
    }

    public @Nullable Identity of(int group) {
        return byGroup.get(group);
    }

    public void end(int group) {
        byGroup.remove(group);
    }

    int nextHop(int group, int node) {
        Identity bridge = silent.isEmpty() ? null : byGroup.get(group);
        return bridge != null && silent.contains(node) && !silent.contains(bridge.node()) ? bridge.node() : node;
    }
}
