package io.driftwood.node;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.node.MembershipMessage.ForceReply;
import io.driftwood.node.MembershipMessage.ForceRequest;
import io.driftwood.node.MembershipMessage.MapUpdate;
import io.driftwood.platform.Link;
import io.driftwood.raft.MemberStatus;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * R4. How a map that forces the directory on comes to be, with no log to put it in. Each node of the new directory must
 * agree that nothing has changed since it reported. Then the one with the best log saves the map, and only from there does
 * it spread. The old epoch can't recover without that member, unless it had been replaced, so the cluster does not go on
 * past a forced map. The node that took the command keeps nothing (journal/forced-maps.md).
 */
final class ForcedMapAgreement {
    private static final int MAX_TICKS = 20;

    /** A node of the new directory, as it reported. */
    private record Party(int node, String address, long incarnation, long term) {}

    private static final class Attempt {
        final long id;
        final long mapVersion;
        final ClusterIdentity forced;
        final Party first;
        final List<Party> undecided;
        final Consumer<String> done;

        Attempt(long id, long mapVersion, ClusterIdentity forced, List<Party> parties, Consumer<String> done) {
            this.id = id;
            this.mapVersion = mapVersion;
            this.forced = forced;
            this.done = done;
            first = parties.getFirst();
            undecided = parties;
        }
    }

    private final NodeContext self;
    private final Supplier<@Nullable MemberStatus> ownMember;
    private final Consumer<ClusterIdentity> learn;
    private @Nullable Attempt attempt;
    private boolean saving;

    /**
     * @param ownMember this node's member of the directory
     * @param learn takes a map, and starts this node's members if that is the first to list it
     */
    ForcedMapAgreement(NodeContext self, Supplier<@Nullable MemberStatus> ownMember, Consumer<ClusterIdentity> learn) {
        this.learn = learn;
        this.self = self;
        this.ownMember = ownMember;
    }

    boolean isUnderWay() {
        return attempt != null;
    }

    /** @param done is given an empty text once the directory has been forced on, or else why it has not */
    void propose(ClusterMap forced, NodeLiveness reported, Consumer<String> done) {
        List<Party> parties = new ArrayList<>();
        for (int node : forced.directory()) {
            long term = reported.members(Refs.DIRECTORY).stream()
                    .filter(member -> member.node() == node)
                    .map(NodeReport.MemberReport::status)
                    .mapToLong(MemberStatus::term)
                    .max()
                    .orElse(0);
            String address = Objects.requireNonNull(forced.node(node)).address();
            parties.add(new Party(node, address, reported.incarnation(node), term));
        }
        ClusterIdentity identity = new ClusterIdentity(self.identity().secret(), forced);
        attempt = new Attempt(self.loop.random().nextLong(), self.map().version(), identity, parties, done);
        tick(attempt, 0);
    }

    private void tick(Attempt current, int ticks) {
        if (attempt != current) return;
        if (ticks == MAX_TICKS || isForced(current)) {
            end(
                    current,
                    current.undecided.isEmpty()
                            ? "Node " + current.first.node
                                    + " has not said whether it has begun the recovery. See the status."
                            : "Nothing has been done: node " + current.undecided.getFirst().node
                                    + " no longer answers.");
            return;
        }
        self.loop.schedule(self.settings.directory().tickNs(), () -> tick(current, ticks + 1));
        ask(current);
    }

    private void ask(Attempt current) {
        boolean isFinal = current.undecided.isEmpty();
        for (Party party : isFinal ? List.of(current.first) : List.copyOf(current.undecided)) {
            var request = new ForceRequest(
                    current.id, isFinal, current.mapVersion, party.incarnation, party.term, current.forced);
            if (party.address.equals(self.settings.address()))
                self.loop.schedule(0, () -> consider(request, this::replied));
            else self.network.link(party.address).send(request.frame());
        }
    }

    /** By this attempt or another: the command goes to several nodes. */
    private boolean isForced(Attempt current) {
        return self.map().directoryGroup().epoch()
                >= current.forced.map().directoryGroup().epoch();
    }

    private void end(Attempt current, String failure) {
        attempt = null;
        current.done.accept(isForced(current) ? "" : failure);
    }

    void replied(ForceReply reply) {
        Attempt current = attempt;
        if (current == null || current.id != reply.attempt()) return;
        if (isForced(current) || !reply.objection().isEmpty()) {
            end(current, "Nothing has been done: a node of the directory " + reply.objection() + ". Try again.");
        } else if (current.undecided.removeIf(party -> party.incarnation == reply.incarnation())
                && current.undecided.isEmpty()) {
            ask(current);
        }
    }

    void requested(Link from, ForceRequest request) {
        consider(request, reply -> {
            if (self.map().version() > request.mapVersion()) from.send(new MapUpdate(self.identity()).frame());
            from.send(reply.frame());
        });
    }

    private void consider(ForceRequest request, Consumer<ForceReply> reply) {
        if (saving) return; // It is asked again.
        String objection = objection(request);
        if (!objection.isEmpty() || !request.isFinal()) {
            reply.accept(new ForceReply(request.attempt(), request.incarnation(), objection));
            return;
        }
        // Durable first. If it spread, and this node then lost it in a crash, the old epoch could go on after all.
        saving = true;
        self.save(request.forced(), () -> {
            saving = false;
            String late = objection(request);
            if (late.isEmpty()) begin(request.forced());
            else self.save(self.identity(), () -> {});
            reply.accept(new ForceReply(request.attempt(), request.incarnation(), late));
        });
    }

    private String objection(ForceRequest request) {
        if (request.incarnation() != self.incarnation) return "has restarted";
        if (self.map().version() > request.mapVersion()) return "has a later map";
        MemberStatus member = ownMember.get();
        if (member == null) return "";
        if (member.leader() != 0 || member.term() != request.term()) return "has heard from a leader or a candidate";
        boolean isStuck = member.lastIndex() == 0 || !member.problem().isEmpty();
        return isStuck || !request.isFinal() ? "" : "has heard from all that it needs, and may go on by itself";
    }

    private void begin(ClusterIdentity forced) {
        learn.accept(forced);
        Writer out = new MapUpdate(forced).frame();
        for (int node : forced.map().directory()) {
            String address = Objects.requireNonNull(forced.map().node(node)).address();
            if (!address.equals(self.settings.address()))
                self.network.link(address).send(out);
        }
    }
}
