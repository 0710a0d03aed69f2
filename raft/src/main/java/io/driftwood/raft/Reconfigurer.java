package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.Refs;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * R3. A leader's steps towards the placement: add a learner, let it catch up, promote it, remove whom it replaces, and
 * hand the leadership to the preferred node. Each roster differs from the last by at most one voter.
 */
final class Reconfigurer {
    private final Member member;
    private final RaftContext context;
    private final RaftLog log;

    /** Who has answered on placed nodes that have no member. */
    private final TreeMap<Integer, Identity> newcomers = new TreeMap<>();

    /** The commit index of one to two ticks ago. A follower that has as much is keeping up. */
    private long recentIndex;

    private long tickIndex;
    private long unsteadyNs;
    private long handedOverNs;

    Reconfigurer(Member member) {
        this.member = member;
        context = member.context();
        log = member.log();
        unsteadyNs = context.nowNs();
        recentIndex = log.commitIndex();
        tickIndex = recentIndex;
    }

    /** The nodes that should have a member. With no usable placement, those that have. */
    private List<Integer> placed() {
        GroupPlacement placement = member.placement();
        boolean usable = placement != null
                && placement.epoch() == log.roster().epoch()
                && placement.nodes().size() >= 2;
        return usable && placement != null
                ? placement.nodes()
                : Configuration.nodes(log.roster().members());
    }

    void met(Identity here) {
        if (placed().contains(here.node())) newcomers.put(here.node(), here);
    }

    void tick(Leader leader) {
        recentIndex = tickIndex;
        tickIndex = log.commitIndex();
        List<Integer> placed = placed();
        Progress preferred = feedOn(leader, placed.getFirst());
        if (preferred == null || !canLead(preferred)) unsteadyNs = context.nowNs();
        for (int node : placed) {
            if (node == context.node() || feedOn(leader, node) != null) continue;
            member.frame(RaftMessageType.INCARNATION_QUERY, RaftSender.anyoneOn(node));
            context.post().send();
        }
    }

    private static @Nullable Progress feedOn(Leader leader, int node) {
        for (Progress feed : leader.feeds()) if (feed.to().node() == node) return feed;
        return null;
    }

    private boolean isCaughtUp(Progress feed) {
        return feed.isCaughtUp(Math.max(recentIndex, 1));
    }

    private boolean canLead(Progress feed) {
        return feed.voter
                && feed.isWilling()
                && isCaughtUp(feed)
                && feed.silenceNs() < context.settings().electionNs();
    }

    boolean isSettled(Leader leader) {
        List<Integer> placed = placed();
        return leader.isServing()
                && leader.isRosterCommitted()
                && placed.size() == leader.feeds().size() + 1
                && placed.contains(context.node())
                && leader.feeds().stream()
                        .allMatch(feed -> feed.voter
                                && placed.contains(feed.to().node())
                                && feed.isCaughtUp(Math.max(recentIndex, log.rosterIndex())));
    }

    /** Takes the next step, if there is one and the last is committed. */
    void step(Leader leader) {
        if (!leader.isRosterCommitted()) return;
        List<Integer> placed = placed();
        Configuration next = context.storage().hasRoom() ? nextRoster(leader, placed) : null;
        if (next != null) {
            leader.change(next);
            return;
        }
        Progress heir = heir(leader, placed);
        // Writes wait during a hand-over, so one that fails is not tried again at once.
        if (heir == null
                || context.nowNs() - handedOverNs < 3 * context.settings().electionNs()) return;
        handedOverNs = context.nowNs();
        unsteadyNs = handedOverNs;
        leader.handOverTo(heir);
    }

    private @Nullable Configuration nextRoster(Leader leader, List<Integer> placed) {
        Configuration roster = log.roster();
        for (Progress feed : leader.feeds()) {
            int node = feed.to().node();
            boolean wanted = placed.contains(node);
            if (!feed.voter && !wanted) return roster.without(node);
            // R4: a restarted member is a new one. Its old identity can never vote again, so dropping it costs nothing.
            if (feed.successor != null && (!feed.voter || roster.voters().size() > 2))
                return wanted ? roster.withLearner(feed.successor) : roster.without(node);
        }
        Progress surplus = surplus(leader, placed);
        if (surplus != null) return roster.without(surplus.to().node());
        for (Progress feed : leader.feeds()) {
            if (!feed.voter && feed.isCaughtUp(Math.max(recentIndex, log.rosterIndex())))
                return roster.withVoter(feed.to());
        }
        while (!newcomers.isEmpty()) {
            Identity newcomer = newcomers.pollFirstEntry().getValue();
            if (placed.contains(newcomer.node()) && roster.on(newcomer.node()) == null)
                return roster.withLearner(newcomer);
        }
        return null;
    }

    /** A voter that is not placed, once its replacement votes, and if a majority of the rest is keeping up. */
    private @Nullable Progress surplus(Leader leader, List<Integer> placed) {
        int voters = log.roster().voters().size();
        if (voters <= placed.size()) return null;
        Progress leaving = leader.feeds().stream()
                .filter(feed -> feed.voter && !placed.contains(feed.to().node()))
                .max(Comparator.comparingLong(Progress::silenceNs))
                .orElse(null);
        long staying = leader.feeds().stream()
                .filter(feed -> feed != leaving && feed.voter && isCaughtUp(feed))
                .count();
        return 1 + staying > (voters - 1) / 2 ? leaving : null;
    }

    /** Whom to hand over to, if anyone. A leader never removes itself: its heir does that. */
    private @Nullable Progress heir(Leader leader, List<Integer> placed) {
        if (!member.isWillingToLead() || !placed.contains(context.node())) {
            for (int node : placed) {
                Progress feed = feedOn(leader, node);
                if (feed != null && canLead(feed)) return feed;
            }
            if (member.isWillingToLead()) return null;
            return leader.feeds().stream().filter(this::canLead).findFirst().orElse(null);
        }
        // No objects are "on" the directory's leader, and a new one starts the collector's cycle again.
        GroupPlacement placement = member.placement();
        if (member.id() == Refs.DIRECTORY || placement == null) return null;
        Progress preferred = feedOn(leader, placed.getFirst());
        // A group that is not in use yet has no calls to disturb.
        boolean steady = !placement.founders().isEmpty()
                || context.nowNs() - unsteadyNs >= context.settings().steadyNs();
        return steady && preferred != null && canLead(preferred) ? preferred : null;
    }
}
