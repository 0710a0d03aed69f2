package io.driftwood.node;

import io.driftwood.directory.Charter;
import io.driftwood.directory.Leadership;
import io.driftwood.directory.NodeReport;
import io.driftwood.node.MembershipMessage.Announcement;
import io.driftwood.node.MembershipMessage.Heartbeat;
import io.driftwood.node.MembershipMessage.HeartbeatAck;
import io.driftwood.node.MembershipMessage.Introduction;
import io.driftwood.node.MembershipMessage.MapUpdate;
import io.driftwood.node.MembershipMessage.ReportReply;
import io.driftwood.node.MembershipMessage.ReportRequest;
import io.driftwood.node.MembershipMessage.Unformed;
import io.driftwood.node.MembershipMessage.WrongCluster;
import io.driftwood.platform.Link;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.Replication;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.shard.ShardObserver;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RedirectMessage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster and keeps up with its map: every {@link MembershipMessage} is taken here. Maps pass between any two
 * nodes, so the directory's own members can find each other, and recover (R4), with no directory to ask.
 */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final int FAN_OUT = 8;
    private static final long PATIENCE_NS = 10_000_000_000L;

    final Heartbeats heartbeats;
    final Survey survey;
    private final Self self;
    private final Host host;
    private final ShardObserver witness;
    private final long startedAtNs;
    private @Nullable Members members;
    private @Nullable String refusal;
    private long nextHelloNs;
    private long nextStrayNs;
    private long nextComplaintNs;
    private int hellos;
    private long passedOnTerm;
    private long passedOnVersion;

    Membership(Self self, Host host, ShardObserver witness) {
        this.self = self;
        this.host = host;
        this.witness = witness;
        heartbeats = new Heartbeats(self);
        survey = new Survey(self, this::report);
        startedAtNs = self.loop.nanoTime();
        nextHelloNs = startedAtNs;
        nextStrayNs = startedAtNs;
        nextComplaintNs = startedAtNs + PATIENCE_NS;
    }

    /** Null until this node has an id. */
    @Nullable
    Members members() {
        return members;
    }

    @Nullable
    Leadership leadership() {
        return members == null ? null : members.leadership();
    }

    /** Why a node of another cluster turned this one away, if this one has found no coordinator of its own since. */
    @Nullable
    String refusal() {
        return refusal;
    }

    void takeSeat() {
        if (members != null || self.id() == 0) return;
        LOG.info("{} is node {}", self.settings.address(), self.id());
        members = new Members(self, witness, host.budget(), term -> passOn(term, self.id(), -1));
    }

    NodeReport report() {
        return new NodeReport(
                self.entry(),
                self.incarnation,
                self.loop.nanoTime() - startedAtNs,
                self.map().version(),
                host.stats(),
                Objects.requireNonNullElse(self.storage.trouble(), ""),
                members == null ? List.of() : members.report());
    }

    void tick() {
        long now = self.loop.nanoTime();
        if (self.charter().isNone()) complainIfLonely(now);
        else beat();
        if (heartbeats.isInTouch() || now - nextHelloNs < 0) return;
        nextHelloNs =
                now + self.settings.directory().intervalNs(self.map().nodes().size());
        List<String> seeds = self.settings.seeds();
        if (self.charter().isNone() && self.formation.id() != 0) {
            seeds.forEach(this::hello);
            return;
        }
        hello(seeds.get((int) ((self.incarnation + hellos++) % seeds.size())));
        // The seeds may all be gone, and the directory on nodes that this one's map doesn't put it on.
        List<NodeEntry> peers = self.map().nodes();
        if (!peers.isEmpty())
            hello(peers.get(self.loop.random().nextInt(peers.size())).address());
    }

    /** Nodes are started one by one, so the first few seconds without a cluster are no news. */
    private void complainIfLonely(long now) {
        if (now - nextComplaintNs < 0) return;
        nextComplaintNs = now + 6 * PATIENCE_NS;
        LOG.warn("{}", self.formation.obstacle());
    }

    private void beat() {
        Group directory = members == null ? null : members.replication.group(Refs.DIRECTORY);
        if (directory != null && directory.leaderNode() != self.id())
            heartbeats.pointTo(directory.term(), directory.leaderNode());
        long fingerprint = members == null ? 0 : members.fingerprint();
        if (!heartbeats.isDue(fingerprint)) return;
        heartbeats.sending(fingerprint);
        Leadership leadership = leadership();
        if (leadership == null) {
            heartbeats.send(this::report);
        } else {
            leadership.heartbeat(report());
            heard(leadership.term(), self.id());
        }
    }

    private void heard(long term, int coordinator) {
        heartbeats.heard(term, coordinator);
        refusal = null;
    }

    private void hello(String address) {
        if (!address.equals(self.settings.address())) hello(self.stamps.link(address));
    }

    private void hello(Link to) {
        to.send(new Introduction(self.entry(), self.incarnation, self.map().version()).frame());
    }

    /** Takes a frame from a node whose cluster is not this one's. One of the two may just not know its cluster yet. */
    void receiveStray(MessageType type, long cluster, Link from, Reader body) {
        MembershipMessage message = type == MessageType.MEMBERSHIP ? MembershipMessage.read(body) : null;
        if (cluster == 0) {
            if (message instanceof Introduction) receive(from, message);
        } else if (self.charter().isNone()) {
            if (message instanceof MapUpdate || message instanceof Announcement) receive(from, message);
            else if (mayAnswerStray()) hello(from); // It knows this address, so this node has lost its disk.
        } else if (message instanceof WrongCluster refuser) {
            refused(refuser.address(), cluster);
        } else if (message instanceof Introduction || message instanceof Heartbeat) {
            LOG.debug("Refusing a node of cluster {}", cluster);
            from.send(new WrongCluster(self.settings.address()).frame());
        }
    }

    /** Every node on an old disk's map may be gone. Then only those that call this node can give it a newer one. */
    void calledBy(Link member) {
        if (!self.charter().isNone() && !heartbeats.isInTouch() && mayAnswerStray()) hello(member);
    }

    private boolean mayAnswerStray() {
        long now = self.loop.nanoTime();
        if (now - nextStrayNs < 0) return false;
        nextStrayNs = now + self.settings.directory().tickNs();
        return true;
    }

    private void refused(String by, long cluster) {
        if (refusal != null || heartbeats.isInTouch()) return;
        refusal = "This node's data belongs to cluster " + self.map().cluster() + ", but the node at " + by
                + " belongs to cluster " + cluster + " and refuses it. Check its seeds and its data directory.";
        LOG.error("{}", refusal);
    }

    void receive(Link from, MembershipMessage message) {
        switch (message) {
            case Introduction introduction -> greeted(from, introduction);
            case Unformed unformed -> {
                if (unformed.askerIncarnation() == self.incarnation) unformed(unformed.seed());
            }
            case MapUpdate update -> learn(update.cluster());
            case WrongCluster _ -> {} // It counts only from another cluster.
            case Heartbeat heartbeat -> heartbeat(from, heartbeat.report());
            case HeartbeatAck ack -> heard(ack.term(), ack.coordinator());
            case Announcement announcement ->
                news(announcement.term(), announcement.coordinator(), announcement.cluster());
            case ReportRequest request -> {
                offerMap(from, request.mapVersion());
                from.send(new ReportReply(report()).frame());
            }
            case ReportReply reply -> survey.reported(reply.report());
        }
    }

    private void learn(Charter charter) {
        self.learn(charter);
        takeSeat();
    }

    private void greeted(Link from, Introduction peer) {
        if (self.charter().isNone()) {
            Group directory = members == null ? null : members.replication.group(Refs.DIRECTORY);
            from.send(new Unformed(peer.incarnation(), self.asSeed(directory == null ? 0 : directory.term())).frame());
        } else if (peer.mapVersion() > self.map().version()) {
            hello(from);
        } else {
            offerMap(from, peer.mapVersion());
            if (peer.node().id() == 0) survey.noteApplicant(peer.node(), peer.incarnation());
        }
    }

    private void unformed(Formation.Seed seed) {
        if (!self.charter().isNone()) return;
        self.formation.heard(seed);
        GroupPlacement directory = self.formation.directory();
        if (directory == null) return;
        self.takeSeedsId();
        takeSeat();
        Replication replication = Objects.requireNonNull(members).replication;
        MemberStatus before = replication.status(Refs.DIRECTORY);
        replication.place(Refs.DIRECTORY, directory);
        if (before == null || before.lastIndex() == 0) replication.skipTo(Refs.DIRECTORY, self.formation.latestTerm());
    }

    private void offerMap(Link to, long itsVersion) {
        if (itsVersion < self.map().version()) to.send(new MapUpdate(self.charter()).frame());
    }

    private void heartbeat(Link from, NodeReport report) {
        offerMap(from, report.mapVersion());
        Leadership leadership = leadership();
        if (leadership == null) {
            redirect(from, Refs.DIRECTORY);
        } else {
            leadership.heartbeat(report);
            from.send(new HeartbeatAck(leadership.term(), self.id()).frame());
        }
    }

    /** R7: says who leads the group, as far as this node knows. A member knows best; for the rest, the routes do. */
    void redirect(Link to, int id) {
        Group group = members == null ? null : members.replication.group(id);
        long term = group == null ? self.routes.term(id) : group.term();
        int leader = group == null ? self.routes.leader(id) : group.leaderNode();
        to.send(new RedirectMessage(term, leader == self.id() ? 0 : leader).frame(new Writer(), id));
    }

    private void news(long term, int coordinator, Charter charter) {
        learn(charter);
        heartbeats.pointTo(term, coordinator);
        List<NodeEntry> nodes = self.map().nodes();
        for (int place = 0; place < nodes.size(); place++) {
            if (nodes.get(place).id() == self.id()) passOnOnce(term, coordinator, place);
        }
    }

    private void passOnOnce(long term, int coordinator, int place) {
        if (term <= passedOnTerm && self.map().version() <= passedOnVersion) return;
        passedOnTerm = term;
        passedOnVersion = self.map().version();
        passOn(term, coordinator, place);
    }

    /**
     * Sends the map to this place's children in a tree over the map's nodes, whose root, at -1, is the coordinator. A
     * node that the tree fails to reach gets the map in answer to its next heartbeat.
     */
    private void passOn(long term, int coordinator, int place) {
        List<NodeEntry> nodes = self.map().nodes();
        int first = (place + 1) * FAN_OUT;
        if (first >= nodes.size()) return;
        Writer out = new Announcement(term, coordinator, self.charter()).frame();
        for (int child = first; child < Math.min(first + FAN_OUT, nodes.size()); child++) {
            if (nodes.get(child).id() == self.id()) passOnOnce(term, coordinator, child);
            else self.stamps.link(nodes.get(child).address()).send(out);
        }
    }
}
