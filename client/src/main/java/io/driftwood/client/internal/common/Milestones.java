package io.driftwood.client.internal.common;

import io.driftwood.wire.Milestone;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** F7: how far the program has seen each group commit. Its loops share one, since what one has read, another may act on. */
public final class Milestones {
    private final Map<Integer, Milestone> byGroup = new ConcurrentHashMap<>();

    public void saw(int group, Milestone next) {
        if (next.isAfter(of(group))) byGroup.merge(group, next, (known, news) -> news.isAfter(known) ? news : known);
    }

    public Milestone of(int group) {
        return byGroup.getOrDefault(group, Milestone.NONE);
    }

    public boolean hasSeen(int group) {
        return of(group).isAfter(Milestone.NONE);
    }

    /** Those that it has seen anything of. */
    public BitSet groups() {
        BitSet groups = new BitSet();
        byGroup.keySet().forEach(groups::set);
        return groups;
    }
}
