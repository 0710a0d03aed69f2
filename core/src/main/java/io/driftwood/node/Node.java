package io.driftwood.node;

import io.driftwood.directory.Ask;
import io.driftwood.directory.Census;
import io.driftwood.directory.Directory;
import io.driftwood.directory.Leadership;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Outlook;
import io.driftwood.directory.StatusWriter;
import io.driftwood.directory.Words;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.raft.Group;
import io.driftwood.raft.MemberStatus;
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
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.AskMessage;
import io.driftwood.wire.message.DetourBackMessage;
import io.driftwood.wire.message.DetourMessage;
import io.driftwood.wire.message.DetourOnwardMessage;
import io.driftwood.wire.message.GetMapMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.RedirectMessage;
import io.driftwood.wire.message.TermCheckMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One server, as its loop sees it. Every method is called on that loop. */
public final class Node implements Actor {
    /** How many ticks a graceful stop waits for other members to take the lead. */
    private static final int HAND_OVER_TICKS = 60;

    private final Self self;
    private final Membership membership;
    private final Detours detours;
    private final ProgramHeader header = new ProgramHeader();
    private final TermCheckMessage termCheck = new TermCheckMessage();
    private boolean stopping;
    private boolean closed;

    /**
     * Recovers what the disk holds, which blocks. Nothing is sent or written before {@link #start}.
     *
     * @throws io.driftwood.storage.StorageException if the disk can't be read
     * @throws IllegalArgumentException if the disk belongs to a node at another address
     */
    public Node(NodeSettings settings, Loop loop, Network network, Disk disk, Host host, ShardObserver witness) {
        self = new Self(settings, loop, network, Storage.open(disk, loop, settings.storage()));
        membership = new Membership(self, host, witness);
        detours = new Detours(self, membership, this::fromProgram);
    }

    public void start() {
        membership.takeSeat();
        self.loop.schedule(0, this::tick);
    }

    private void tick() {
        if (closed) return;
        self.loop.schedule(self.settings.directory().tickNs(), this::tick);
        membership.tick();
        // R8. Nobody knows which groups these files held, so they stay until the node has all that it should.
        if (self.storage.quarantine().of(Quarantine.UNKNOWN_GROUPS) != null && health().ready())
            self.storage.releaseQuarantine(Quarantine.UNKNOWN_GROUPS);
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (closed) return;
        MessageType type = MessageType.read(frame);
        int group = frame.u16();
        switch (type.sender()) {
            case PROGRAM -> fromProgram(type, group, from, frame);
            case ANYONE -> fromAnyone(type, group, from, frame);
            case NODE -> {
                if (from.role() != Link.Role.NODE) throw new MalformedException("only a node may send " + type);
                long cluster = Stamps.remove(frame);
                Link sender = self.stamps.toSender(from);
                if (cluster == self.map().cluster()) fromNode(type, group, sender, frame);
                else membership.receiveStray(type, cluster, sender, frame);
            }
        }
    }

    private void fromProgram(MessageType type, int group, Link from, Reader body) {
        int program = header.read(body).program();
        boolean forDirectory = type == MessageType.RENEW
                || type == MessageType.LEAVE
                || type == MessageType.REPORTED
                || type == MessageType.DETOUR;
        if (forDirectory != (group == Refs.DIRECTORY)) throw new MalformedException(type + " is not for that group");
        ProgramKeys keys = self.keys();
        if (keys != null && !keys.isValid(program, header.key()))
            throw new MalformedException("that is not the key of program " + program + " in this cluster");
        Members members = keys == null ? null : membership.members();
        Shard shard = members == null ? null : members.ledShard(group);
        Leadership leadership = forDirectory ? membership.leadership() : null;
        if (shard != null) shard.fromProgram(type, program, from, body);
        else if (keys != null && type == MessageType.DETOUR)
            detours.forward(program, from, DetourMessage.read(body).inner());
        else if (leadership != null) leadership.fromProgram(type, program, from, body);
        else membership.redirect(from, group);
    }

    private void fromAnyone(MessageType type, int group, Link from, Reader body) {
        Leadership leadership = membership.leadership();
        switch (type) {
            case GET_MAP -> {
                GetMapMessage known = GetMapMessage.read(body);
                boolean foreign = known.cluster() != self.map().cluster();
                boolean older = known.version() < self.map().version();
                if (!self.charter().isNone() && (foreign || older)) self.sendMap(from);
            }
            case TERM_CHECK -> {
                Members members = membership.members();
                if (members != null)
                    members.replication.answerTermCheck(
                            group, termCheck.read(body).number(), from);
            }
            case JOIN -> {
                if (leadership != null) leadership.join(from, JoinMessage.read(body));
                else membership.redirect(from, Refs.DIRECTORY);
            }
            case ASK -> {
                Ask ask = Ask.admit(from, AskMessage.read(body));
                if (ask != null && (ask.command() == AdminCommand.REFERRERS || ask.command() == AdminCommand.OBJECT))
                    askShard(ask);
                else if (ask != null) ask(ask, leadership);
            }
            default -> throw new MalformedException("a node does not take " + type);
        }
    }

    private void ask(Ask ask, @Nullable Leadership leadership) {
        boolean needsNoCoordinator = ask.command() == AdminCommand.STATUS
                || (ask.command() == AdminCommand.RECOVER && ask.number() == Refs.DIRECTORY);
        if (ask.command() == AdminCommand.NODE_STATUS
                || (ask.command() == AdminCommand.STATUS && self.charter().isNone())) ask.answer(localStatus()::write);
        else if (leadership != null) leadership.ask(ask);
        else if (needsNoCoordinator && !self.charter().isNone() && !membership.heartbeats.isInTouch())
            membership.survey.ask(ask);
        else membership.redirect(ask.from(), Refs.DIRECTORY);
    }

    private void askShard(Ask ask) {
        Members members = membership.members();
        Shard shard = members == null ? null : members.ledShard(ask.number());
        if (shard == null) {
            ask.refuse("This node does not lead shard " + ask.argument(0) + ".");
            return;
        }
        try {
            long[] targets =
                    ask.arguments().stream().skip(1).mapToLong(Refs::parse).toArray();
            if (ask.command() == AdminCommand.OBJECT) showObject(ask, shard, targets);
            else shard.findReferrers(targets, found -> ask.answer(out -> out.list(found, Referrer::write)));
        } catch (IllegalArgumentException e) {
            ask.refuse(String.valueOf(e.getMessage()));
        }
    }

    private static void showObject(Ask ask, Shard shard, long[] refs) {
        if (refs.length == 1 && shard.contains(refs[0])) ask.answer(out -> shard.copyImage(refs[0], out));
        else ask.refuse("There is no such object. It may have been freed.");
    }

    private void fromNode(MessageType type, int group, Link from, Reader body) {
        Members members = membership.members();
        switch (type) {
            case MEMBERSHIP -> membership.receive(from, MembershipMessage.read(body));
            case REDIRECT -> {
                RedirectMessage redirect = RedirectMessage.read(body);
                if (group == Refs.DIRECTORY) membership.heartbeats.pointTo(redirect.term(), redirect.leader());
                else self.routes.redirect(group, redirect.term(), redirect.leader());
            }
            case REPLICATION -> {
                membership.calledBy(from);
                if (members != null) members.replication.receive(group, body);
            }
            case CYCLE -> {
                if (members != null) members.relay.receive(from, body);
            }
            case WHO_LEADS -> {
                Group member = group(group);
                if (member != null && member.leaderNode() != 0)
                    from.send(new RedirectMessage(member.term(), member.leaderNode()).frame(new Writer(), group));
            }
            case DETOUR_ONWARD -> {
                DetourOnwardMessage onward = DetourOnwardMessage.read(body);
                detours.deliver(onward.program(), from, onward.inner());
            }
            case DETOUR_BACK -> detours.answer(DetourBackMessage.read(body));
            case SHARD_MARK, SHARD_MARK_ACK, MOVE, MOVE_ACK -> {
                Shard shard = members == null ? null : members.ledShard(group);
                if (shard != null) shard.fromNode(type, from, body);
                else membership.redirect(from, group);
            }
            default -> throw new MalformedException("a node does not take " + type);
        }
    }

    @Override
    public void disconnected(Link link) {
        detours.disconnected(link);
        Link known = self.stamps.disconnected(link);
        Members members = membership.members();
        if (members != null && !closed) members.replication.disconnected(known);
    }

    @Override
    public boolean endTurn() {
        if (closed) return false;
        Members members = membership.members();
        boolean busy = members != null && members.endTurn();
        self.storage.flush();
        return busy;
    }

    /** Hands away all that this node leads, so that stopping it fails no call. It gives up after a few seconds. */
    public void stopGracefully(Runnable done) {
        stopping = true;
        Members members = membership.members();
        if (members != null) members.replication.transferLeaderships();
        awaitHandOver(HAND_OVER_TICKS, done);
    }

    private void awaitHandOver(int ticksLeft, Runnable done) {
        Members members = membership.members();
        boolean waiting = ticksLeft > 0 && !closed && members != null && members.replication.leadsAny();
        // One more tick in any case, to redirect the requests that are on their way here.
        self.loop.schedule(
                self.settings.directory().tickNs(), waiting ? () -> awaitHandOver(ticksLeft - 1, done) : done);
    }

    /** Gives back the members' memory. It saves nothing: to the cluster, a stop is a crash. */
    public void close() {
        Members members = membership.members();
        if (members != null && !closed) members.replication.close();
        closed = true;
    }

    /** 0 until it has joined. */
    public int id() {
        return self.id();
    }

    public ClusterMap map() {
        return self.map();
    }

    public Health health() {
        List<String> problems = new ArrayList<>();
        String trouble = self.storage.trouble();
        if (trouble != null) problems.add("This node " + trouble);
        if (self.fault() != null) problems.add(self.fault());
        if (membership.refusal() != null) problems.add(membership.refusal());
        boolean healthy = problems.isEmpty();

        Members members = membership.members();
        if (stopping) problems.add("This node is stopping.");
        if (self.charter().isNone()) problems.add(self.formation.obstacle());
        else if (!membership.heartbeats.isInTouch()) problems.add("This node can't find a coordinator.");
        else if (members == null) problems.add("This node is waiting to be listed by the coordinator.");
        for (int group : members == null ? List.<Integer>of() : members.behind()) {
            MemberStatus status = member(group);
            String why = status == null || status.problem().isEmpty() ? "." : ": " + status.problem();
            problems.add("Its member of " + Words.group(group) + " is not up to date" + why);
        }
        return new Health(self.id(), healthy, problems.isEmpty(), List.copyOf(problems));
    }

    /** This node and its own members, as of now. */
    public ClusterStatus localStatus() {
        NodeReport report = membership.report();
        Census census = Census.of(self.map(), List.of(report), self.settings.directory());
        return new StatusWriter(self.map(), census).byNode(report, health().problems());
    }

    /** The whole cluster's status, if this node is the coordinator. */
    public @Nullable ClusterStatus status() {
        Outlook outlook = outlook();
        return outlook == null ? null : outlook.status();
    }

    /** What another thread can make that status from. */
    public @Nullable Outlook outlook() {
        Leadership leadership = membership.leadership();
        return leadership == null ? null : leadership.outlook();
    }

    /** Where the global mark stands, if this node is the coordinator. */
    public @Nullable CycleStatus cycle() {
        Leadership leadership = membership.leadership();
        return leadership == null ? null : leadership.cycle();
    }

    /** Null if there is no member here, or it is loading. A checkpoint from another member replaces it. */
    public @Nullable Shard shard(int id) {
        Members members = membership.members();
        return members == null ? null : members.shard(id);
    }

    /** As for {@link #shard}. */
    public @Nullable Directory directory() {
        Members members = membership.members();
        return members == null ? null : members.directory();
    }

    public @Nullable Group group(int id) {
        Members members = membership.members();
        return members == null ? null : members.replication.group(id);
    }

    public @Nullable MemberStatus member(int group) {
        Members members = membership.members();
        return members == null ? null : members.replication.status(group);
    }

    public List<MemberStatus> members() {
        Members members = membership.members();
        return members == null ? List.of() : members.replication.status();
    }

    public Storage storage() {
        return self.storage;
    }
}
