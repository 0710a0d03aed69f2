package io.driftwood.client.internal.common;

import io.driftwood.wire.Milestone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** F7: how far the program has seen each group commit. */
public final class Milestones {
    private final List<Milestone> byGroup = new ArrayList<>();

    public void saw(int group, Milestone next) {
        while (byGroup.size() <= group) byGroup.add(Milestone.NONE);
        if (next.isAfter(of(group))) byGroup.set(group, next);
    }

    public Milestone of(int group) {
        return group < byGroup.size() ? byGroup.get(group) : Milestone.NONE;
    }

    public boolean hasSeen(int group) {
        return of(group).isAfter(Milestone.NONE);
    }

    /** Those that it has seen anything of. */
    public BitSet groups() {
        BitSet groups = new BitSet();
        for (int group = 0; group < byGroup.size(); group++) groups.set(group, hasSeen(group));
        return groups;
    }
}
