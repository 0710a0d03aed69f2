package io.driftwood.node;

import io.driftwood.directory.Absences;
import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.node.MembershipMessage.AbsenceNews;
import io.driftwood.platform.Link;
import io.driftwood.wire.Refs;
import org.jspecify.annotations.Nullable;

/**
 * Carries the nodes' absences from one coordinator to the next, so that a grace period ends however often the directory
 * changes hands. The coordinator tells the directory's nodes at each heartbeat, and they tell its successor.
 */
final class AbsenceMemory {
    private static final long PAUSE_NS = 2_000_000_000L;

    private final NodeContext self;
    private @Nullable Absences latest;
    private long heardAtNs;
    private long ranAtNs;
    private long wokeAtNs;

    AbsenceMemory(NodeContext self) {
        this.self = self;
        ranAtNs = self.loop.nanoTime();
        wokeAtNs = ranAtNs - PAUSE_NS;
    }

    /** T3. After a pause, the news in its sockets is older than it says, and so is its belief that it coordinates. */
    private boolean hasJustWoken() {
        long nowNs = self.loop.nanoTime();
        long intervalNs =
                self.settings.directory().intervalNs(self.map().nodes().size());
        if (nowNs - ranAtNs > intervalNs + PAUSE_NS) wokeAtNs = nowNs;
        ranAtNs = nowNs;
        return nowNs - wokeAtNs < PAUSE_NS;
    }

    /** Call it before each heartbeat of this node's. */
    void passOn(@Nullable Coordinator local) {
        if (hasJustWoken()) return;
        long term = local != null ? local.term() : self.routes.term(Refs.DIRECTORY);
        if (latest != null && latest.term() < term) {
            var aged = new Absences(latest.term(), self.loop.nanoTime() - heardAtNs, latest.nodes());
            Link link = self.routes.toNode(self.routes.leader(Refs.DIRECTORY));
            if (local != null) local.inherit(aged);
            else if (link != null) link.send(new AbsenceNews(aged).frame());
        }
        if (local != null) heard(local.absences(), null);
    }

    /** Call it with each heartbeat that this node takes as the coordinator. */
    void tell(int node, Link link, Coordinator local) {
        if (!hasJustWoken() && self.map().directoryGroup().isOn(node))
            link.send(new AbsenceNews(local.absences()).frame());
    }

    void heard(Absences news, @Nullable Coordinator local) {
        if (hasJustWoken()) return;
        if (local != null) {
            local.inherit(news);
        } else if (latest == null || latest.term() <= news.term()) {
            latest = news;
            heardAtNs = self.loop.nanoTime() - news.ageNs();
        }
    }
}
