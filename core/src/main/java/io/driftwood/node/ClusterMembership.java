package io.driftwood.node;

import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Strain;
import io.driftwood.directory.TableSize;
import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.gc.coordinator.BroadcastTree;
import io.driftwood.node.MembershipMessage.AbsenceNews;
import io.driftwood.node.MembershipMessage.Announcement;
import io.driftwood.node.MembershipMessage.Heartbeat;
import io.driftwood.node.MembershipMessage.HeartbeatAck;
import io.driftwood.node.MembershipMessage.Introduction;
import io.driftwood.node.MembershipMessage.LinkProbe;
import io.driftwood.node.MembershipMessage.MapUpdate;
import io.driftwood.node.MembershipMessage.Replaced;
import io.driftwood.node.MembershipMessage.ReportReply;
import io.driftwood.node.MembershipMessage.ReportRequest;
import io.driftwood.node.MembershipMessage.SizedHeartbeat;
import io.driftwood.node.MembershipMessage.StopQuery;
import io.driftwood.node.MembershipMessage.StopVerdict;
import io.driftwood.node.MembershipMessage.StrainedHeartbeat;
import io.driftwood.node.MembershipMessage.Unformed;
import io.driftwood.node.MembershipMessage.VotersReply;
import io.driftwood.node.MembershipMessage.VotersRequest;
import io.driftwood.node.MembershipMessage.Welcome;
import io.driftwood.node.MembershipMessage.WrongCluster;
import io.driftwood.platform.Link;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.Replication;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.salvage.SalvageRecord;
import io.driftwood.shard.ShardObserver;
import io.driftwood.wire.Build;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the cluster and keeps up with its map: every {@link MembershipMessage} is taken here. Maps pass between any two
 * nodes, so the directory's own members can find each other, and recover (R4), with no directory to ask.
 */
final class ClusterMembership {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterMembership.class);
    private static final int FAN_OUT = 8;
    private static final long WARN_AFTER_NS = 10_000_000_000L;

    final HeartbeatSender heartbeats;
    final ReadinessGate readiness;
    final StopGate stops;
    final StuckGroups stuck;
    final LeaderlessAdmin leaderlessAdmin;
    final SalvageParty salvage;
    final Founder founder;
    private final CommitWitness witness;
    private final PartnerLinks partners;
    private final AbsenceMemory absences;
    private final NodeContext self;
    private final HostProcess host;
    private final ShardObserver observer;
    private final long startedAtNs;
    private @Nullable LocalDirectoryHost directoryHost;
    private boolean haveOtherLoopsStarted;
    private @Nullable Runnable whenCopyIsMarked;
    private @Nullable String refusal;
    private long nextIntroductionNs;
    private long nextUnsolicitedNs;
    private long nextWarningNs;
    private int introductions;
    private long broadcastTerm;
    private long broadcastVersion;

    ClusterMembership(NodeContext self, SalvageRecord salvaged, HostProcess host, ShardObserver observer) {
        this.self = self;
        this.host = host;
        this.observer = observer;
        witness = new CommitWitness(self);
        partners = new PartnerLinks(self);
        absences = new AbsenceMemory(self);
        heartbeats = new HeartbeatSender(self);
        readiness = new ReadinessGate(self);
        stops = new StopGate(self, this::coordinator, heartbeats::isInTouch);
        stuck = new StuckGroups(self.settings.directory().graceNs());
        salvage = new SalvageParty(self, salvaged, host, witness::positions);
        leaderlessAdmin = new LeaderlessAdmin(self, this::report, self.loops::excuse);
        founder = new Founder(self, this::directoryTerm, this::foundIfOrdered);
        startedAtNs = self.loop.nanoTime();
        nextIntroductionNs = startedAtNs;
        nextUnsolicitedNs = startedAtNs;
        nextWarningNs = startedAtNs + WARN_AFTER_NS;
    }

    /** Null until this node has an id. */
    @Nullable
    BroadcastTree broadcastTree() {
        return directoryHost == null ? null : directoryHost.broadcastTree;
    }

    @Nullable
    Coordinator coordinator() {
        return self.loops.main.coordinator();
    }

    /** Why a node of another cluster turned this one away, if this one has found no coordinator of its own since. */
    @Nullable
    String refusal() {
        return refusal;
    }

    void startGroups() {
        if (self.id() == 0 || haveOtherLoopsStarted) return;
        var process = new Identity(self.id(), self.incarnation);
        if (directoryHost == null) {
            LOG.info("{} is node {}", self.settings.address(), self.id());
            directoryHost = new LocalDirectoryHost(self, this::learn, term -> broadcast(term, self.id(), -1));
            self.loops.main.start(process, observer, directoryHost);
            if (whenCopyIsMarked != null) self.loops.main.withMembers(Replication::markAsOldCopies);
        }
        // A seed runs the directory before there is a cluster. Until then nobody can tell whether the other logs are
        // that cluster's.
        if (self.identity().isNone()) return;
        haveOtherLoopsStarted = true;
        self.loops.startOthers(process, observer, whenCopyIsMarked != null);
        if (whenCopyIsMarked != null) self.loops.awaitAll(NodeLoop::whenDurable, whenCopyIsMarked);
    }

    /** F5. Has the groups start as old copies, and runs the task once their logs say so durably. */
    void expectCopy(Runnable marked) {
        whenCopyIsMarked = marked;
    }

    NodeReport report() {
        return new NodeReport(
                self.entry(),
                self.incarnation,
                self.loop.nanoTime() - startedAtNs,
                self.loops.mapVersion(),
                host.stats(),
                self.disk.stats(self.loop.nanoTime()),
                Objects.requireNonNullElse(self.loops.trouble(), ""),
                self.loops.views().flatMap(view -> view.reports().stream()).toList(),
                Stream.concat(self.router.detours().stream(), partners.silent()).toList(),
                heartbeats.delays(),
                self.settings.loops().forShards(),
                new Build(host.version(), self.offered()));
    }

    void tick() {
        long now = self.loop.nanoTime();
        heartbeats.ticked(now);
        if (salvage.holdsNode()) {
            // The salvage may have been finished without this node, and then the answer says so.
            if (isIntroductionDue(now)) introduceToAnyone();
            return;
        }
        if (self.identity().isNone()) warnIfUnformed(now);
        else heartbeatIfDue();
        partners.tick(now, heartbeats.isInTouch());
        witness.saveIfDue();
        Coordinator coordinator = coordinator();
        if ((coordinator == null && heartbeats.isInTouch()) || !isIntroductionDue(now)) return;
        if (coordinator != null) {
            // The silent nodes may have been salvaged as a cluster without the rest, and nobody else here would find
            // out.
            List<NodeEntry> silent = coordinator.silentNodes();
            if (!silent.isEmpty())
                introduce(silent.get(Math.floorMod(introductions++, silent.size()))
                        .address());
        } else {
            introduceToAnyone();
        }
    }

    private boolean isIntroductionDue(long now) {
        if (now - nextIntroductionNs < 0) return false;
        nextIntroductionNs =
                now + self.settings.directory().intervalNs(self.map().nodes().size());
        return true;
    }

    private void introduceToAnyone() {
        if (self.identity().isNone()) salvage.contacts().forEach(this::introduce);
        List<String> seeds = self.settings.seeds();
        if (self.identity().isNone() && self.bootstrap.id() != 0) {
            seeds.forEach(this::introduce);
            return;
        }
        introduce(seeds.get((int) ((self.incarnation + introductions++) % seeds.size())));
        // The seeds may all be gone, and the directory on nodes that this one's map doesn't put it on.
        List<NodeEntry> peers = self.map().nodes();
        if (!peers.isEmpty())
            introduce(peers.get(self.loop.random().nextInt(peers.size())).address());
    }

    /** Nodes are started one by one, so the first few seconds without a cluster are no news. */
    private void warnIfUnformed(long now) {
        if (now - nextWarningNs < 0) return;
        nextWarningNs = now + 6 * WARN_AFTER_NS;
        LOG.warn("{}", self.bootstrap.obstacle());
    }

    private void heartbeatIfDue() {
        Group directory = self.loops.main.group(Refs.DIRECTORY);
        if (directory != null && directory.leaderNode() != self.id())
            heartbeats.redirect(directory.term(), directory.leaderNode());
        long fingerprint = self.loops.fingerprint();
        if (!heartbeats.isDue(fingerprint)) return;
        heartbeats.sending(fingerprint);
        if (directoryHost != null) witness.observe();
        stuck.observe(
                self.loops.views().flatMap(view -> view.members().stream()).toList(), self.loop.nanoTime());
        Coordinator coordinator = coordinator();
        absences.passOn(coordinator);
        if (coordinator == null) {
            heartbeats.send(this::heartbeat);
        } else {
            coordinator.heartbeat(report(), tableSizes(), self.loops.strain());
            onHeartbeatAck(coordinator.term(), self.id());
        }
    }

    private MembershipMessage heartbeat() {
        Strain strain = self.loops.strain();
        return strain.equals(Strain.NONE) || self.map().protocol() < Strain.SINCE_PROTOCOL
                ? new SizedHeartbeat(report(), witness.concerning(self.id()), tableSizes())
                : new StrainedHeartbeat(report(), witness.concerning(self.id()), tableSizes(), strain);
    }

    private List<TableSize> tableSizes() {
        return self.loops.views().flatMap(view -> view.tableSizes().stream()).toList();
    }

    private void onHeartbeatAck(long term, int coordinator) {
        heartbeats.acknowledged(term, coordinator);
        // F6. What it knows of the shards here has been passed on by now.
        self.loops.tellMembersNews("witnesses heard", members -> members.awaitWitnesses(_ -> false));
        refusal = null;
    }

    private void introduce(String address) {
        if (!address.equals(self.settings.address())) introduce(self.network.link(address));
    }

    private void introduce(Link to) {
        to.send(new Introduction(self.entry(), self.incarnation, self.map().version(), self.settings.cluster())
                .frame());
    }

    /** Takes a frame from a node whose cluster is not this one's. One of the two may just not know its cluster yet.
     *
     * @param onlyListens whether this node is held back, and so must answer no other
     */
    void receiveForeign(MessageType type, long cluster, Link from, Reader body, boolean onlyListens) {
        MembershipMessage message = type == MessageType.MEMBERSHIP ? MembershipMessage.read(body) : null;
        if (message instanceof Replaced news) salvage.replaced(news);
        if (onlyListens) return;
        String name = message instanceof Introduction peer ? peer.name() : "";
        boolean isCall = message instanceof Introduction
                || message instanceof Heartbeat
                || message instanceof SizedHeartbeat
                || message instanceof StrainedHeartbeat;
        // The first is on a copy (F5). The second has just started, perhaps, and must hear before its groups can
        // recover.
        if (message instanceof ReportRequest || type == MessageType.REPLICATION)
            salvage.answerIfReplaced(cluster, name, from);
        if (isCall && salvage.answerIfReplaced(cluster, name, from)) return;
        if (message instanceof WrongCluster refuser) {
            onWrongCluster(refuser, cluster);
        } else if (self.identity().isNone()) {
            if (message instanceof Welcome welcome) onWelcome(welcome);
            else if (mayAnswerUnsolicited())
                introduce(from); // It knows this address, so this node may have lost its disk.
        } else if (cluster == 0
                && message instanceof Introduction peer
                && peer.name().equals(self.settings.cluster())) {
            from.send(new Welcome(peer.name(), self.identity()).frame());
        } else if (isCall) {
            LOG.debug("Refusing a node of cluster {}", cluster);
            from.send(new WrongCluster(self.settings.address(), self.settings.cluster()).frame());
        }
    }

    private void onWelcome(Welcome welcome) {
        if (!welcome.name().equals(self.settings.cluster())) return;
        long cluster = welcome.identity().map().cluster();
        if (founder.mayJoin(cluster)) {
            refusal = null;
            learn(welcome.identity());
        } else {
            refuse("This node has begun to found a cluster named '" + welcome.name()
                    + "', and there is one already, with the id " + cluster
                    + ". To join that, restart this node on an empty directory.");
        }
    }

    /** Every node on an old disk's map may be gone. Then only those that call this node can give it a newer one. */
    void onRaftFrame(Link member) {
        if (!self.identity().isNone() && !heartbeats.isInTouch() && mayAnswerUnsolicited()) introduce(member);
    }

    private boolean mayAnswerUnsolicited() {
        long now = self.loop.nanoTime();
        if (now - nextUnsolicitedNs < 0) return false;
        nextUnsolicitedNs = now + self.settings.directory().tickNs();
        return true;
    }

    private void onWrongCluster(WrongCluster by, long cluster) {
        // A neighbour that calls this address, because it once had a node here, says nothing about this node's
        // settings.
        if (self.identity().isNone() && !self.settings.seeds().contains(by.address())) return;
        String own = self.identity().isNone()
                ? "This node is set up for the cluster '" + self.settings.cluster() + "'"
                : "This node's data belongs to the cluster '" + self.settings.cluster() + "' (id "
                        + self.map().cluster() + ")";
        refuse(own + ", but the node at " + by.address() + " belongs to '" + by.name() + "' (id " + cluster
                + ") and refuses it. Check its `cluster`, its seeds and its data directory.");
    }

    private void refuse(String why) {
        if (refusal != null || heartbeats.isInTouch()) return;
        refusal = why;
        LOG.error("{}", why);
    }

    void receive(Link from, MembershipMessage message) {
        switch (message) {
            case Introduction introduction -> onIntroduction(from, introduction);
            case Unformed unformed -> {
                if (unformed.askerIncarnation() == self.incarnation) onUnformed(unformed.seed());
            }
            case MapUpdate update -> learn(update.identity());
            case WrongCluster _, Welcome _, Replaced _ -> {} // They count only from another cluster.
            case Heartbeat beat -> onHeartbeat(from, beat.report(), beat.witnessed(), List.of(), Strain.NONE);
            case SizedHeartbeat beat -> onHeartbeat(from, beat.report(), beat.witnessed(), beat.tables(), Strain.NONE);
            case StrainedHeartbeat beat ->
                onHeartbeat(from, beat.report(), beat.witnessed(), beat.tables(), beat.strain());
            case HeartbeatAck ack -> {
                onWitnessed(ack.coordinator(), ack.witnessed());
                onHeartbeatAck(ack.term(), ack.coordinator());
            }
            case VotersRequest request -> {
                Coordinator coordinator = coordinator();
                VotersReply reply = coordinator == null ? null : ReadinessGate.answer(coordinator, request);
                if (reply != null) from.send(reply.frame());
            }
            case VotersReply reply -> readiness.heard(reply);
            case StopQuery query -> {
                Coordinator coordinator = coordinator();
                if (coordinator != null) StopGate.answer(coordinator, query, verdict -> from.send(verdict.frame()));
            }
            case AbsenceNews news -> absences.heard(news.absences(), coordinator());
            case LinkProbe probe -> partners.heard(from, probe);
            case StopVerdict verdict -> stops.heard(verdict);
            case Announcement announcement ->
                onAnnouncement(announcement.term(), announcement.coordinator(), announcement.identity());
            case ReportRequest request -> {
                sendMapIfNewer(from, request.mapVersion());
                from.send(new ReportReply(report()).frame());
            }
            case ReportReply reply -> leaderlessAdmin.reported(reply.report());
        }
    }

    private void onWitnessed(int node, List<CommitWitness.Commit> commits) {
        if (directoryHost != null && node != 0 && !self.identity().isNone()) witness.heard(node, commits);
    }

    private void learn(ClusterIdentity identity) {
        self.learn(identity);
        startGroups();
    }

    private void onIntroduction(Link from, Introduction peer) {
        if (self.identity().isNone()) {
            from.send(new Unformed(peer.incarnation(), founder.report()).frame());
        } else if (peer.mapVersion() > self.map().version()) {
            introduce(from);
        } else {
            sendMapIfNewer(from, peer.mapVersion());
        }
    }

    private long directoryTerm() {
        Group directory = self.loops.main.group(Refs.DIRECTORY);
        return directory == null ? 0 : directory.term();
    }

    private void onUnformed(Bootstrap.SeedReport seed) {
        self.bootstrap.heard(seed);
        foundIfOrdered();
    }

    private void foundIfOrdered() {
        if (!self.identity().isNone() || !founder.saveClusterId()) return;
        GroupPlacement directory = self.bootstrap.directory();
        if (directory == null) return;
        self.useSeedId();
        startGroups();
        Replication replication = Objects.requireNonNull(self.loops.main.groups()).replication;
        MemberStatus before = replication.status(Refs.DIRECTORY);
        replication.place(Refs.DIRECTORY, directory);
        if (before == null || before.lastIndex() == 0) replication.skipTo(Refs.DIRECTORY, self.bootstrap.latestTerm());
    }

    private void sendMapIfNewer(Link to, long itsVersion) {
        if (itsVersion < self.map().version()) to.send(new MapUpdate(self.identity()).frame());
    }

    private void onHeartbeat(
            Link from, NodeReport report, List<CommitWitness.Commit> witnessed, List<TableSize> tables, Strain strain) {
        onWitnessed(report.node().id(), witnessed);
        sendMapIfNewer(from, report.mapVersion());
        Coordinator coordinator = coordinator();
        if (coordinator == null) {
            self.loops.main.redirect(from, Refs.DIRECTORY);
        } else {
            coordinator.heartbeat(report, tables, strain);
            absences.tell(report.node().id(), from, coordinator);
            from.send(new HeartbeatAck(
                            coordinator.term(),
                            self.id(),
                            witness.concerning(report.node().id()))
                    .frame());
        }
    }

    private void onAnnouncement(long term, int coordinator, ClusterIdentity identity) {
        learn(identity);
        heartbeats.redirect(term, coordinator);
        List<NodeEntry> nodes = self.map().nodes();
        for (int place = 0; place < nodes.size(); place++) {
            if (nodes.get(place).id() == self.id()) broadcastOnce(term, coordinator, place);
        }
    }

    private void broadcastOnce(long term, int coordinator, int place) {
        if (term <= broadcastTerm && self.map().version() <= broadcastVersion) return;
        broadcastTerm = term;
        broadcastVersion = self.map().version();
        broadcast(term, coordinator, place);
    }

    /**
     * Sends the map to this place's children in a tree over the map's nodes, whose root, at -1, is the coordinator. A
     * node that the tree fails to reach gets the map in answer to its next heartbeat.
     */
    private void broadcast(long term, int coordinator, int place) {
        List<NodeEntry> nodes = self.map().nodes();
        int first = (place + 1) * FAN_OUT;
        if (first >= nodes.size()) return;
        Writer out = new Announcement(term, coordinator, self.identity()).frame();
        for (int child = first; child < Math.min(first + FAN_OUT, nodes.size()); child++) {
            if (nodes.get(child).id() == self.id()) broadcastOnce(term, coordinator, child);
            else self.network.link(nodes.get(child).address()).send(out);
        }
    }
}
