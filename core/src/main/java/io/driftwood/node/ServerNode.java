package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.directory.coordinator.DirectoryMember;
import io.driftwood.directory.status.StatusBuilder;
import io.driftwood.directory.status.StatusFormat;
import io.driftwood.directory.status.StatusSnapshot;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.routing.Router;
import io.driftwood.salvage.SalvageRecord;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardObserver;
import io.driftwood.storage.Disk;
import io.driftwood.storage.Quarantine;
import io.driftwood.storage.Storage;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AskMessage;
import io.driftwood.wire.message.FenceMessage;
import io.driftwood.wire.message.GetMapMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.RedirectMessage;
import io.driftwood.wire.message.StepDoneMessage;
import io.driftwood.wire.message.TermCheckMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server, as its loop sees it. Every method is called on that loop. */
public final class ServerNode implements Actor {
    private static final Logger LOG = LoggerFactory.getLogger(ServerNode.class);

    /** How many ticks a graceful stop waits for other members to take the lead. */
    private static final int HAND_OVER_TICKS = 60;

    private final NodeContext self;
    private final ClusterMembership membership;
    private final EarlyFrames early;
    private final ProgramWitnesses witnesses;
    private final ProgramHeader header = new ProgramHeader();
    private final TermCheckMessage termCheck = new TermCheckMessage();
    private @Nullable CopyGate gate;
    private boolean isSwitching;
    private boolean stopping;
    private boolean closed;

    /**
     * Recovers what the disk holds, which blocks. Nothing is sent or written before {@link #start}.
     *
     * @throws io.driftwood.storage.StorageException if the disk can't be read
     * @throws IllegalArgumentException if the disk belongs to another cluster, or to a node at another address
     */
    public ServerNode(
            NodeSettings settings, Loop loop, Network network, Disk disk, HostProcess host, ShardObserver observer) {
        Storage storage = Storage.open(disk, loop, settings.storage());
        SalvageRecord salvaged = SalvageParty.load(storage, settings);
        String name = salvaged.nameFor(settings.cluster());
        if (!name.equals(settings.cluster()))
            LOG.warn(
                    "This node is set up for the cluster '{}', and because of a salvage runs as a node of '{}'",
                    settings.cluster(),
                    name);
        self = new NodeContext(settings.withCluster(name), loop, network, storage, host.budget(), this::handle);
        membership = new ClusterMembership(self, salvaged, host, observer);
        early = new EarlyFrames(loop);
        witnesses = new ProgramWitnesses(loop);
    }

    public void start() {
        if (self.plan != null) switchTo(self.plan, () -> {});
        else run();
    }

    private void run() {
        self.disk.warnIfSmall();
        membership.startGroups();
        if (isHeld()) membership.salvage.start();
        self.loop.schedule(0, this::tick);
    }

    /** Whether a salvage has stopped it. Its members may exist, but hear nothing and have no turns. */
    private boolean isHeld() {
        return membership.salvage.holdsNode();
    }

    private void switchTo(FoundingPlan plan, Runnable accepted) {
        isSwitching = true;
        self.loop.schedule(
                0,
                () -> FoundingSwitch.run(self, plan, accepted, () -> {
                    isSwitching = false;
                    if (!closed) run();
                }));
    }

    /**
     * In place of {@link #start}, on a disk that is known to be a copy: see {@link CopyGate}.
     *
     * @param accepted run once each group's log says that it is an old copy, so that the disk need not say so any more
     */
    public void startOnCopy(Runnable accepted) {
        if (self.plan != null) {
            switchTo(self.plan, accepted);
            return;
        }
        membership.expectCopy(accepted);
        if (self.identity().isNone() || isHeld()) {
            start();
            return;
        }
        gate = new CopyGate(self, () -> {
            gate = null;
            membership.startGroups();
        });
        self.loop.schedule(0, this::tick);
    }

    /** Lets a {@link Backup} tell whether this disk is older than another. Call it once, at the start. */
    public void recordStart() {
        StartHistory.add(self.storage, self.incarnation);
    }

    /** As {@link AdminCommand#FOUND}. Once every seed has been told, they found a cluster, unless one is in a cluster already. */
    public void found() {
        membership.founder.order();
    }

    private void tick() {
        if (closed) return;
        self.loop.schedule(self.settings.directory().tickNs(), this::tick);
        self.disk.tick(self.loop.nanoTime());
        if (gate != null && !isHeld()) gate.tick();
        else membership.tick();
        if (membership.readiness.obstacle() != null && ownHealth().ready())
            membership.readiness.ask(membership.coordinator());
        // R8. Nobody knows which groups these files held, so they stay until the node has all that it should.
        if (self.storage.quarantine().of(Quarantine.UNKNOWN_GROUPS) != null
                && ownHealth().ready()) self.storage.releaseQuarantine(Quarantine.UNKNOWN_GROUPS);
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (closed || isSwitching) return;
        MessageType type = MessageType.read(frame);
        int group = frame.u16();
        boolean isFromNode = from.role() == Link.Role.NODE;
        boolean isOfNodes = type.sender() == MessageType.Sender.NODE;
        if (isOfNodes && !isFromNode) throw new MalformedException("only a node may send " + type);
        Link sender = from;
        if (isOfNodes || (isFromNode && Router.takes(type))) {
            long cluster = ClusterIdFilter.stripClusterId(frame);
            sender = self.network.toSender(from);
            if (cluster != self.map().cluster()) {
                membership.receiveForeign(type, cluster, sender, frame, gate != null || isHeld());
                return;
            }
            if (gate != null && !isHeld()) {
                gate.receive(type, sender, frame);
                return;
            }
        }
        if ((gate != null || isHeld()) && type != MessageType.ASK) return;
        if (Router.takes(type)) self.router.receive(type, sender, frame);
        else handle(type, group, type == MessageType.REPLICATION ? sender : self.router.answering(sender), frame);
    }

    /** Takes a frame, direct or relayed, from a party that may send its type. */
    private void handle(MessageType type, int group, Link from, Reader body) {
        // First, since a shard drops a WRITE that has overtaken the one before it.
        early.release();
        switch (type.sender()) {
            case PROGRAM -> fromProgram(type, group, from, body);
            case ANYONE -> fromAnyone(type, group, from, body);
            case NODE -> fromNode(type, group, from, body);
        }
    }

    private void fromProgram(MessageType type, int group, Link from, Reader body) {
        int program = header.read(body).program();
        boolean forDirectory = type == MessageType.RENEW || type == MessageType.LEAVE || type == MessageType.REPORTED;
        if (forDirectory != (group == Refs.DIRECTORY)) throw new MalformedException(type + " is not for that group");
        ProgramKeys keys = self.keys();
        if (keys != null && !keys.isValid(program, header.key()))
            throw new MalformedException("that is not the key of program " + program + " in this cluster");
        Coordinator coordinator = forDirectory ? membership.coordinator() : null;
        Milestone seen = header.seen();
        if (coordinator != null) {
            if (!witnesses.turnAway(group(group), program, seen, from))
                coordinator.fromProgram(type, program, from, body);
        } else if (keys == null || forDirectory) membership.redirect(from, group);
        else programToShard(type, group, header.session(), seen, keys, from, body);
    }

    private void programToShard(
            MessageType type,
            int group,
            long session,
            @Nullable Milestone seen,
            ProgramKeys keys,
            Link from,
            Reader body) {

        Shard shard = ledShard(group);
        if (shard == null) {
            keepOrRedirect(group, from, body, kept -> programToShard(type, group, session, seen, keys, from, kept));
            return;
        }
        int program = SessionId.program(session);
        if (witnesses.turnAway(group(group), program, seen, from)) return;
        if (type == MessageType.FENCE)
            shard.fence(program, from, keys.unseal(FenceMessage.read(body).fence()));
        else shard.fromProgram(type, session, from, body);
    }

    private void nodeToShard(MessageType type, int group, Link from, Reader body) {
        Shard shard = ledShard(group);
        if (shard == null) keepOrRedirect(group, from, body, kept -> nodeToShard(type, group, from, kept));
        else shard.fromNode(type, from, body);
    }

    private @Nullable Shard ledShard(int group) {
        HostedGroups groups = membership.groups();
        return groups == null ? null : groups.ledShard(group);
    }

    private void keepOrRedirect(int group, Link from, Reader body, Consumer<Reader> later) {
        Group member = group(group);
        boolean isAboutToServe = member != null && member.leaderNode() == self.id() && !member.isLeading();
        if (member == null || !isAboutToServe || !early.keep(member, body, later)) membership.redirect(from, group);
    }

    private void fromAnyone(MessageType type, int group, Link from, Reader body) {
        Coordinator coordinator = membership.coordinator();
        switch (type) {
            case GET_MAP -> {
                GetMapMessage known = GetMapMessage.read(body);
                boolean foreign = known.cluster() != self.map().cluster();
                boolean older = known.version() < self.map().version();
                if (!self.identity().isNone() && (foreign || older)) self.sendMap(from);
            }
            case TERM_CHECK -> {
                HostedGroups groups = membership.groups();
                if (groups != null)
                    groups.replication.answerTermCheck(
                            group, termCheck.read(body).number(), from);
            }
            case JOIN -> {
                if (coordinator != null) coordinator.join(from, JoinMessage.read(body));
                else membership.redirect(from, Refs.DIRECTORY);
            }
            case ASK -> {
                AskMessage ask = AskMessage.read(body);
                AdminRequest request = isMeantForUs(ask) ? AdminRequest.admit(from, ask) : null;
                if (request != null
                        && (request.command() == AdminCommand.REFERRERS || request.command() == AdminCommand.OBJECT))
                    handleShardQuery(request);
                else if (request != null) handleAdmin(request, coordinator);
            }
            default -> throw new MalformedException("a node does not take " + type);
        }
    }

    /** A command for another cluster is dropped, and its sender tries another node. An operator may follow a salvage. */
    private boolean isMeantForUs(AskMessage ask) {
        return ask.cluster() == 0
                || self.identity().isNone()
                || ask.cluster() == self.map().cluster()
                || membership.salvage.formerIds().contains(ask.cluster());
    }

    private void handleAdmin(AdminRequest request, @Nullable Coordinator coordinator) {
        boolean needsNoCoordinator = request.command() == AdminCommand.STATUS
                || (request.command() == AdminCommand.RECOVER
                        && (request.number() == Refs.DIRECTORY || request.namesGoneNodes()));
        if (request.command() == AdminCommand.SALVAGE) membership.salvage.handle(request);
        else if (isHeld()
                && (request.command() == AdminCommand.STATUS || request.command() == AdminCommand.NODE_STATUS))
            request.answer(localStatus()::write);
        else if (isHeld()) request.refuse(SalvageParty.FROZEN);
        else if (request.command() == AdminCommand.FOUND)
            membership.founder.handle(request, membership.salvage.formerNames());
        else if (request.command() == AdminCommand.NODE_STATUS
                || (request.command() == AdminCommand.STATUS && (self.identity().isNone() || gate != null)))
            request.answer(localStatus()::write);
        else if (gate != null) request.refuse(CopyGate.WHY);
        else if (coordinator != null) coordinator.handle(request);
        else if (needsNoCoordinator && !self.identity().isNone() && !membership.heartbeats.isInTouch())
            membership.leaderlessAdmin.handle(request);
        else membership.redirect(request.from(), Refs.DIRECTORY);
    }

    private void handleShardQuery(AdminRequest request) {
        Shard shard = ledShard(request.number());
        if (shard == null) {
            request.refuse("This node does not lead shard " + request.argument(0) + ".");
            return;
        }
        try {
            long[] targets =
                    request.arguments().stream().skip(1).mapToLong(Refs::parse).toArray();
            if (request.command() == AdminCommand.OBJECT) showObject(request, shard, targets);
            else shard.findReferrers(targets, found -> request.answer(out -> out.list(found, Referrer::write)));
        } catch (IllegalArgumentException e) {
            request.refuse(String.valueOf(e.getMessage()));
        }
    }

    private static void showObject(AdminRequest request, Shard shard, long[] refs) {
        if (refs.length == 1) shard.show(refs[0], request::answer, request::refuse);
        else request.refuse(AdminCommand.NO_SUCH_OBJECT);
    }

    private void fromNode(MessageType type, int group, Link from, Reader body) {
        HostedGroups groups = membership.groups();
        switch (type) {
            case MEMBERSHIP -> membership.receive(from, MembershipMessage.read(body));
            case REDIRECT -> {
                RedirectMessage redirect = RedirectMessage.read(body);
                if (group == Refs.DIRECTORY) membership.heartbeats.redirect(redirect.term(), redirect.leader());
                else self.routes.redirect(group, redirect.term(), redirect.leader());
            }
            case REPLICATION -> {
                membership.onRaftFrame(from);
                if (groups != null) groups.replication.receive(group, body);
            }
            case CYCLE -> {
                if (groups != null) groups.broadcastTree.receive(from, body);
            }
            case STEP_DONE -> {
                Coordinator coordinator = membership.coordinator();
                if (coordinator != null) coordinator.founding().finished(StepDoneMessage.read(body));
            }
            case WHO_LEADS -> {
                Group member = group(group);
                if (member != null && member.likelyLeaderNode() != 0)
                    from.send(new RedirectMessage(member.term(), member.likelyLeaderNode()).frame(new Writer(), group));
            }
            case SHARD_MARK,
                    SHARD_MARK_ACK,
                    SHORTCUT,
                    MOVE,
                    MOVE_ACK,
                    DELIVER,
                    DELIVER_ACK,
                    INQUIRE,
                    PASSED_READ,
                    STEP,
                    PROBE,
                    PROBE_ACK -> nodeToShard(type, group, from, body);
            default -> throw new MalformedException("a node does not take " + type);
        }
    }

    @Override
    public void disconnected(Link link) {
        Link known = self.network.disconnected(link);
        self.router.disconnected(known);
        HostedGroups groups = membership.groups();
        if (groups != null && !closed) groups.replication.disconnected(known);
    }

    @Override
    public boolean endTurn() {
        if (closed) return false;
        HostedGroups groups = membership.groups();
        early.release();
        boolean busy = groups != null && !isHeld() && groups.endTurn();
        busy |= early.release();
        self.router.flush();
        // S12. Until the groups have noted the loss, a batch would hide it from the next start.
        if (groups != null || !self.storage.hasLostItsEnd()) self.storage.flush();
        return busy;
    }

    /** Hands away all that this node leads, so that stopping it fails no call. It gives up after a few seconds. */
    public void stopGracefully(Runnable done) {
        stopping = true;
        HostedGroups groups = membership.groups();
        if (groups != null) groups.replication.transferLeaderships();
        awaitHandOver(HAND_OVER_TICKS, done);
    }

    private void awaitHandOver(int ticksLeft, Runnable done) {
        HostedGroups groups = membership.groups();
        boolean waiting = ticksLeft > 0 && !closed && groups != null && groups.replication.leadsAny();
        // One more tick in any case, to redirect the requests that are on their way here.
        self.loop.schedule(
                self.settings.directory().tickNs(), waiting ? () -> awaitHandOver(ticksLeft - 1, done) : done);
    }

    /** Gives back the members' memory. It saves nothing: to the cluster, a stop is a crash. */
    public void close() {
        HostedGroups groups = membership.groups();
        if (groups != null && !closed) groups.replication.close();
        closed = true;
    }

    /** 0 until it has joined. */
    public int id() {
        return self.id();
    }

    public ClusterMap map() {
        return self.map();
    }

    public NodeHealth health() {
        NodeHealth own = ownHealth();
        String obstacle = membership.readiness.obstacle();
        return own.ready() && obstacle != null
                ? new NodeHealth(own.node(), own.healthy(), false, List.of(obstacle))
                : own;
    }

    /** Of this node and its members, whatever the rest of the cluster lacks. */
    private NodeHealth ownHealth() {
        List<String> problems = new ArrayList<>();
        String trouble = self.storage.trouble();
        if (trouble != null) problems.add("This node " + trouble);
        if (self.fault() != null) problems.add(self.fault());
        if (membership.refusal() != null) problems.add(membership.refusal());
        boolean healthy = problems.isEmpty() && (gate == null || !gate.needsOperator());

        HostedGroups groups = membership.groups();
        if (stopping) problems.add("This node is stopping.");
        if (self.map().ancestry().isFounding()) problems.add(StatusFormat.BEING_FOUNDED);
        if (isHeld())
            return new NodeHealth(
                    self.id(),
                    healthy,
                    false,
                    Stream.concat(Stream.of(SalvageParty.FROZEN), problems.stream())
                            .toList());
        if (self.identity().isNone()) problems.add(self.bootstrap.obstacle());
        else if (gate != null) problems.add(CopyGate.WHY);
        else if (!membership.heartbeats.isInTouch()) problems.add("This node can't find a coordinator.");
        else if (groups == null) problems.add("This node is waiting to be listed by the coordinator.");
        for (int group : groups == null ? List.<Integer>of() : groups.behind()) {
            MemberStatus status = member(group);
            String why = status == null || status.problem().isEmpty() ? "." : ": " + status.problem();
            problems.add("Its member of " + StatusFormat.group(group) + " is not up to date" + why);
        }
        return new NodeHealth(self.id(), healthy, problems.isEmpty(), List.copyOf(problems));
    }

    /** This node and its own members, as of now. */
    public ClusterStatus localStatus() {
        NodeReport report = membership.report();
        NodeLiveness liveness = NodeLiveness.of(self.map(), List.of(report), self.settings.directory());
        return new StatusBuilder(self.map(), liveness).byNode(report, health().problems());
    }

    /** The whole cluster's status, if this node is the coordinator. */
    public @Nullable ClusterStatus status() {
        StatusSnapshot snapshot = statusSnapshot();
        return snapshot == null ? null : snapshot.status();
    }

    /** What another thread can make that status from. */
    public @Nullable StatusSnapshot statusSnapshot() {
        Coordinator coordinator = membership.coordinator();
        return coordinator == null ? null : coordinator.snapshot();
    }

    /** Where the global mark stands, if this node is the coordinator. */
    public @Nullable CycleStatus cycle() {
        Coordinator coordinator = membership.coordinator();
        return coordinator == null ? null : coordinator.cycle();
    }

    /** Null if there is no member here, or it is loading. A checkpoint from another member replaces it. */
    public @Nullable Shard shard(int id) {
        HostedGroups groups = membership.groups();
        return groups == null ? null : groups.shard(id);
    }

    /** As for {@link #shard}. */
    public @Nullable DirectoryMember directory() {
        HostedGroups groups = membership.groups();
        return groups == null ? null : groups.directory();
    }

    public @Nullable Group group(int id) {
        HostedGroups groups = membership.groups();
        return groups == null ? null : groups.replication.group(id);
    }

    public @Nullable MemberStatus member(int group) {
        HostedGroups groups = membership.groups();
        return groups == null ? null : groups.replication.status(group);
    }

    public List<MemberStatus> members() {
        HostedGroups groups = membership.groups();
        return groups == null ? List.of() : groups.replication.status();
    }

    /** How many frames it has been asked to pass on for others. */
    public long framesRelayed() {
        return self.router.framesRelayed();
    }

    public Storage storage() {
        return self.storage;
    }
}
