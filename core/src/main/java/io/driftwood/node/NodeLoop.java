package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Strain;
import io.driftwood.directory.TableSize;
import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.directory.coordinator.DirectoryHost;
import io.driftwood.founding.FoundingLogs;
import io.driftwood.founding.FoundingPlan;
import io.driftwood.platform.Link;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.Replication;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.shard.Shard;
import io.driftwood.shard.ShardObserver;
import io.driftwood.shard.activity.Inspections;
import io.driftwood.storage.DiskBudget;
import io.driftwood.storage.Quarantine;
import io.driftwood.storage.Storage;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Forwardings;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.Writer;
import io.driftwood.wire.activity.ShardSample;
import io.driftwood.wire.activity.ShardUsage;
import io.driftwood.wire.message.AskMessage;
import io.driftwood.wire.message.FenceMessage;
import io.driftwood.wire.message.GetHintsMessage;
import io.driftwood.wire.message.HintsMessage;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.RedirectMessage;
import io.driftwood.wire.message.TermCheckMessage;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One of a node's loops: its members, and the frames that are for them. Every method is called on that loop. */
final class NodeLoop implements LoopView {
    final LoopContext self;

    private final EarlyFrames early;
    private final ProgramWitnesses witnesses;
    private final CommandFence fence = new CommandFence();
    private final ProgramHeader header = new ProgramHeader();
    private final TermCheckMessage termCheck = new TermCheckMessage();
    private @Nullable ProgramKeys knownKeys;
    private @Nullable HostedGroups groups;
    /** While its log still says that it is another cluster's, a restart would set aside whatever the members had acknowledged. */
    private boolean isChangingOwner;

    private int node;

    NodeLoop(LoopContext self) {
        this.self = self;
        early = new EarlyFrames(self.loop());
        witnesses = new ProgramWitnesses(self.loop());
    }

    void learn(ClusterIdentity identity) {
        if (knownKeys == null) knownKeys = new ProgramKeys(identity.secret());
        self.routes().update(identity.map());
    }

    /** @param directory null on any loop but the main one */
    void start(Identity process, ShardObserver observer, @Nullable DirectoryHost directory) {
        node = process.node();
        long cluster = self.map().cluster();
        isChangingOwner = LogOwner.isOtherThan(cluster, self.storage());
        if (isChangingOwner) LogOwner.setCopiesAside(self.storage());
        groups = new HostedGroups(self, process, observer, directory, this::recallKey);
        if (self.number() != 0 && LogOwner.of(self.storage()) != cluster)
            LogOwner.save(cluster, self.storage(), () -> isChangingOwner = false);
    }

    private long recallKey() {
        return knownKeys == null ? 0 : knownKeys.forRecalls(self.map().cluster());
    }

    /** Turns its log into one of the new cluster's. See {@link FoundingSwitch}. */
    void prepareFor(FoundingPlan plan, int id, Consumer<Storage> mark, Runnable whenDurable) {
        Storage storage = self.storage();
        FoundingLogs.prepare(plan, storage, id, self::holds);
        mark.accept(storage);
        if (self.number() == 0) whenDurable(whenDurable);
        else LogOwner.save(plan.map().cluster(), storage, whenDurable);
    }

    /** Runs the task once all that is in its log now is durable. */
    void whenDurable(Runnable task) {
        self.storage().whenDurable(self.storage().position(), task);
    }

    /** See {@link Replication#sayFarewell}. */
    void sayFarewell(Runnable said) {
        if (groups == null) said.run();
        else groups.replication.sayFarewell(said);
    }

    /** Closes its members, and runs the task once its log has come to rest. */
    void end(Runnable atRest) {
        withMembers(Replication::close);
        if (groups == null && self.storage().hasLostItsEnd()) self.loop().schedule(0, atRest);
        else whenDurable(atRest);
    }

    /** See {@link Replication#reports}. */
    SortedMap<Integer, RecoveryReport> recoveryReports() {
        SortedMap<Integer, RecoveryReport> reports = groups == null ? new TreeMap<>() : groups.replication.reports();
        reports.keySet().removeIf(group -> !self.holds(group));
        return reports;
    }

    /** Null until it has been started. */
    @Nullable
    HostedGroups groups() {
        return groups;
    }

    /** Does nothing until it has been started. */
    void withMembers(Consumer<Replication> action) {
        if (groups != null) action.accept(groups.replication);
    }

    /** Takes a frame for one of its groups, from a party that may send its type. */
    void handle(MessageType type, int group, Link from, Reader body) {
        if (isChangingOwner) return;
        // First, since a shard drops a WRITE that has overtaken the one before it.
        early.release();
        if (type.sender() == MessageType.Sender.PROGRAM) fromProgram(type, group, from, body);
        else fromOthers(type, group, from, body);
    }

    private void fromOthers(MessageType type, int group, Link from, Reader body) {
        switch (type) {
            case REPLICATION -> {
                if (groups != null) groups.replication.receive(group, body);
            }
            case TERM_CHECK -> {
                if (groups != null)
                    groups.replication.answerTermCheck(
                            group, termCheck.read(body).number(), from);
            }
            case WHO_LEADS -> {
                Group member = group(group);
                if (member != null && member.likelyLeaderNode() != 0)
                    from.send(new RedirectMessage(member.term(), member.likelyLeaderNode()).frame(new Writer(), group));
            }
            case ASK -> {
                AdminRequest request = AdminRequest.admit(from, AskMessage.read(body));
                if (request != null && request.command() == AdminCommand.BACKUP && groups != null)
                    groups.backups.handle(request);
                else if (request != null) handleShardQuery(request);
            }
            case SHARD_MARK,
                    PACKED_MARK,
                    SHARD_MARK_ACK,
                    SHORTCUT,
                    MOVE,
                    MOVE_ACK,
                    CENSUS,
                    DELIVER,
                    DELIVER_ACK,
                    FILLED,
                    INQUIRE,
                    PASSED_READ,
                    CONVOY,
                    STEP,
                    RELINK,
                    PROBE,
                    PROBE_ACK -> nodeToShard(type, group, from, body);
            default -> throw new MalformedException("a node does not take " + type);
        }
    }

    private void fromProgram(MessageType type, int group, Link from, Reader body) {
        int program = header.read(body).program();
        boolean forDirectory = type == MessageType.CONFIRM_JOIN
                || type == MessageType.RENEW
                || type == MessageType.LEAVE
                || type == MessageType.REPORTED;
        if (forDirectory != (group == Refs.DIRECTORY)) throw new MalformedException(type + " is not for that group");
        ProgramKeys keys = knownKeys;
        if (keys != null && !keys.isValid(program, header.key()))
            throw new MalformedException("that is not the key of program " + program + " in this cluster");
        Coordinator coordinator = forDirectory ? coordinator() : null;
        if (coordinator != null) {
            if (!witnesses.turnAway(group(group), header, from)) coordinator.fromProgram(type, program, from, body);
        } else if (keys == null || forDirectory) redirect(from, group);
        else if (type == MessageType.GET_HINTS) giveHints(group, from, GetHintsMessage.read(body));
        else programToShard(type, group, header, keys, from, body);
    }

    private void giveHints(int group, Link to, GetHintsMessage asked) {
        if (groups == null || !(groups.replication.machineOnLoop(group) instanceof Shard shard)) return;
        Forwardings found = shard.hintsFor(asked.refs());
        if (found.pairs().length > 0) to.send(new HintsMessage(found).frame(new Writer(), group));
    }

    private void programToShard(
            MessageType type, int group, ProgramHeader head, ProgramKeys keys, Link from, Reader body) {

        Shard shard = ledShard(group);
        if (shard == null) {
            ProgramHeader copy = head.copy();
            keepOrRedirect(group, from, body, kept -> programToShard(type, group, copy, keys, from, kept));
            return;
        }
        if (witnesses.turnAway(group(group), head, from)) return;
        shard.asked(type, head, from);
        if (type == MessageType.FENCE)
            shard.fence(
                    head.program(), from, keys.unseal(FenceMessage.read(body).fence()));
        else shard.fromProgram(type, head.session(), from, body);
    }

    private void nodeToShard(MessageType type, int group, Link from, Reader body) {
        Shard shard = ledShard(group);
        if (shard == null) keepOrRedirect(group, from, body, kept -> nodeToShard(type, group, from, kept));
        else shard.fromNode(type, from, body);
    }

    private @Nullable Shard ledShard(int group) {

        return groups == null ? null : groups.ledShard(group);
    }

    private void keepOrRedirect(int group, Link from, Reader body, Consumer<Reader> later) {
        Group member = group(group);
        boolean isAboutToServe = member != null && member.leaderNode() == node && !member.isLeading();
        if (member == null || !isAboutToServe || !early.keep(member, body, later)) redirect(from, group);
    }

    /** P2: whether a command for a group that this loop leads may be carried out now. */
    boolean admits(AdminRequest request, int group) {
        Group member = group(group);
        return member != null
                && fence.admits(request, node, member.term(), self.loop().nanoTime());
    }

    private void handleShardQuery(AdminRequest request) {
        Shard shard = ledShard(request.number());
        if (shard == null) {
            request.refuse(AdminCommand.NOT_THE_LEADER + request.argument(0) + ".");
            return;
        }
        if (!admits(request, request.number())) return;
        try {
            if (request.command() == AdminCommand.ROOTS) {
                shard.command(
                        RootCommand.parse(request.argument(1)),
                        status -> request.answer(status::write),
                        request::refuse);
                return;
            }
            if (request.command() == AdminCommand.SAMPLE || request.command() == AdminCommand.USAGE) {
                inspect(request, shard);
                return;
            }
            if (request.command() == AdminCommand.HELD) {
                shard.showHeld(Integer.parseInt(request.argument(1)), page -> request.answer(page::write));
                return;
            }
            if (request.command() == AdminCommand.HELD_TICKET) {
                long number = Long.parseLong(request.argument(2));
                shard.issueHeldTicket(
                        Refs.parse(request.argument(1)), number, () -> request.answerText(""), request::refuse);
                return;
            }
            long[] targets =
                    request.arguments().stream().skip(1).mapToLong(Refs::parse).toArray();
            if (request.command() == AdminCommand.OBJECT) showObject(request, shard, targets);
            else shard.findReferrers(targets, found -> request.answer(out -> out.list(found, Referrer::write)));
        } catch (IllegalArgumentException e) {
            request.refuse(String.valueOf(e.getMessage()));
        }
    }

    private static void inspect(AdminRequest request, Shard shard) {
        Inspections inspections = shard.inspections();
        if (inspections == null) return;
        long number = Long.parseLong(request.argument(1));
        if (request.command() == AdminCommand.USAGE) {
            ShardUsage usage = inspections.usage(number);
            request.answer(usage == null ? _ -> {} : usage::write);
        } else {
            ShardSample sample = inspections.sample(number, Long.parseLong(request.argument(2)));
            request.answer(sample == null ? _ -> {} : sample::write);
        }
    }

    private static void showObject(AdminRequest request, Shard shard, long[] refs) {
        if (refs.length == 1) shard.show(refs[0], request::answer, request::refuse);
        else request.refuse(AdminCommand.NO_SUCH_OBJECT);
    }

    /** R7: says who leads the group, as far as this node knows. A member knows best; for the rest, the routes do. */
    void redirect(Link to, int id) {
        Group group = group(id);
        long term = group == null ? self.routes().term(id) : group.term();
        int leader = group == null ? self.routes().leader(id) : group.likelyLeaderNode();
        to.send(new RedirectMessage(term, leader == node ? 0 : leader).frame(new Writer(), id));
    }

    void disconnected(Link link) {
        if (groups != null) groups.replication.disconnected(link);
    }

    /**
     * Returns whether there is more to do.
     *
     * @param isHeld whether a salvage has stopped the node, so that its members have no turns
     */
    boolean endTurn(boolean isHeld) {
        early.release();
        boolean busy = groups != null && !isHeld && !isChangingOwner && groups.endTurn();
        busy |= early.release();
        // S12. Until the groups have noted the loss, a batch would hide it from the next start.
        if (groups != null || !self.storage().hasLostItsEnd()) self.storage().flush();
        return busy;
    }

    /** See {@link io.driftwood.platform.Actor#afterReap}. */
    void afterReap(boolean isHeld) {
        if (groups != null && !isHeld && !isChangingOwner) groups.replication.afterReap();
    }

    @Nullable
    Coordinator coordinator() {
        return groups == null ? null : groups.coordinator();
    }

    @Nullable
    Shard shard(int id) {
        return groups == null ? null : groups.shard(id);
    }

    @Nullable
    Group group(int id) {
        return groups == null ? null : groups.replication.group(id);
    }

    @Nullable
    MemberStatus member(int group) {
        return groups == null ? null : groups.replication.status(group);
    }

    @Override
    public long mapVersion() {
        return self.map().version();
    }

    @Override
    public List<MemberStatus> members() {
        return groups == null ? List.of() : groups.replication.status();
    }

    @Override
    public List<NodeReport.MemberReport> reports() {
        return groups == null ? List.of() : groups.report();
    }

    @Override
    public List<TableSize> tableSizes() {
        return groups == null ? List.of() : groups.tableSizes();
    }

    @Override
    public Strain strain() {
        return groups == null ? Strain.NONE : groups.meter.strain();
    }

    @Override
    public long fingerprint() {
        return groups == null ? 0 : groups.fingerprint();
    }

    @Override
    public SortedMap<Integer, LogPosition> committed() {
        SortedMap<Integer, LogPosition> positions = new TreeMap<>();
        if (groups == null) return positions;
        for (MemberStatus member : members()) {
            LogPosition own = groups.replication.committed(member.group());
            if (own != null) positions.put(member.group(), own);
        }
        return positions;
    }

    @Override
    public boolean leadsAny() {
        return groups != null && groups.replication.leadsAny();
    }

    @Override
    public boolean hasEntries() {
        return self.storage().groups().stream().anyMatch(log -> log.lastIndex() > 0);
    }

    @Override
    public boolean isBlank() {
        Storage storage = self.storage();
        return storage.groups().stream()
                .allMatch(log -> log.lastIndex() == 0 && storage.quarantine().of(log.id()) == null);
    }

    @Override
    public @Nullable String trouble() {
        return self.storage().trouble();
    }

    @Override
    public DiskBudget.Figures disk() {
        return self.storage().budget().figures();
    }

    @Override
    public LoopTimes times() {
        return new LoopTimes(self.number(), self.storage().syncTimes(), groups == null ? List.of() : groups.times());
    }

    @Override
    public boolean keepsUnknownFiles() {
        return self.storage().quarantine().of(Quarantine.UNKNOWN_GROUPS) != null;
    }
}
