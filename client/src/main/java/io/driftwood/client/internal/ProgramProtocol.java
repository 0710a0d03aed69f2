package io.driftwood.client.internal;

import io.driftwood.client.internal.channels.ChannelTable;
import io.driftwood.client.internal.channels.HeldMessages;
import io.driftwood.client.internal.channels.LeaseTerms;
import io.driftwood.client.internal.channels.Receive;
import io.driftwood.client.internal.common.AttemptLog;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.Caller;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.Milestones;
import io.driftwood.client.internal.common.Obstacle;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.lease.Lease;
import io.driftwood.client.internal.roots.BlankPools;
import io.driftwood.client.internal.roots.ProgramRoots;
import io.driftwood.client.internal.roots.RootSet;
import io.driftwood.client.internal.routing.ClusterMapCache;
import io.driftwood.client.internal.routing.CoordinatorLocator;
import io.driftwood.client.internal.routing.ForwardingCache;
import io.driftwood.client.internal.routing.LeaderLocators;
import io.driftwood.client.internal.routing.Seeds;
import io.driftwood.client.internal.routing.ShardSelector;
import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.rpc.AdminClient;
import io.driftwood.client.internal.rpc.Dispatcher;
import io.driftwood.client.internal.rpc.Migrator;
import io.driftwood.client.internal.rpc.Request;
import io.driftwood.client.internal.rpc.RootDelegations;
import io.driftwood.client.internal.rpc.ShardSession;
import io.driftwood.client.internal.rpc.ShardSessions;
import io.driftwood.client.internal.rpc.SpanRecorder;
import io.driftwood.client.internal.transactions.ChangeSet;
import io.driftwood.client.internal.transactions.CommitForecast;
import io.driftwood.client.internal.transactions.Committer;
import io.driftwood.client.internal.transactions.Contention;
import io.driftwood.client.internal.transactions.Contention.Contender;
import io.driftwood.client.internal.transactions.KeyBlanks;
import io.driftwood.client.internal.watches.ReadSet;
import io.driftwood.client.internal.watches.WatchTable;
import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.routing.ProgramRouter;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.message.AnswerMessage;
import io.driftwood.wire.message.BarriersMessage;
import io.driftwood.wire.message.ExpiredMessage;
import io.driftwood.wire.message.GatherDeclinedMessage;
import io.driftwood.wire.message.HintsMessage;
import io.driftwood.wire.message.JoinConfirmedMessage;
import io.driftwood.wire.message.JoinRefusedMessage;
import io.driftwood.wire.message.JoinedMessage;
import io.driftwood.wire.message.LeaveMessage;
import io.driftwood.wire.message.MapMessage;
import io.driftwood.wire.message.MarkAckMessage;
import io.driftwood.wire.message.PassedReplyMessage;
import io.driftwood.wire.message.ProvisionalReplyMessage;
import io.driftwood.wire.message.RedirectMessage;
import io.driftwood.wire.message.RenewedMessage;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ReplyMessage;
import io.driftwood.wire.message.RestartedMessage;
import io.driftwood.wire.message.RootUpdateAckMessage;
import io.driftwood.wire.message.RootsMessage;
import io.driftwood.wire.message.TermCheckReplyMessage;
import io.driftwood.wire.message.WakeMessage;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One program, as the cluster sees it, or one of its loops if it has {@link OtherLoops several}. This class only connects the parts, and hands each frame to the one that it is
 * for. No part knows of it.
 *
 * <p>Every method must be called on the loop, and none from inside a callback of {@link Caller}.
 */
public final class ProgramProtocol implements Actor {
    /** Any thread may use it. */
    public final CommitForecast forecast = new CommitForecast();

    /** The same. All of a program's loops share it. */
    public final AttemptLog attempts;

    public final RootDelegations delegations;
    public final ProgramRouter router;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final ClusterMapCache maps;
    private final ShardSelector selector;
    private final ShardSessions sessions;
    private final Dispatcher dispatcher;
    private final Migrator migrator;
    private final AdminClient admin;
    private final ProgramRoots roots;
    public final KeyBlanks keyBlanks;
    private final Committer committer;
    private final Contention contention;
    private final ChannelTable channels;
    private final WatchTable watches;
    private final Lease lease;
    private final Consumer<ClusterMap> onMap;
    private final Consumer<CallFailure> onExpiry;
    /** The program's first loop, which may be this one. */
    private final ProgramProtocol first;
    /** Empty on any loop but the first. */
    private final OtherLoops others = new OtherLoops();

    private @Nullable JoinedMessage identity;
    private volatile long handlesLately;

    private final ReplyHeader header = new ReplyHeader();
    private final ReplyMessage reply = new ReplyMessage();
    private final ProvisionalReplyMessage provisionalReply = new ProvisionalReplyMessage();
    private final TermCheckReplyMessage termCheckReply = new TermCheckReplyMessage();

    /**
     * @param mailbox any thread may give it a task for this loop
     * @param first null, unless this is a further loop of a program that has joined. That program's first loop must stand still meanwhile
     * @param cluster the id of the one that the client has joined before. If that is 0, {@link Seeds} looks for the one that is wanted
     */
    public ProgramProtocol(
            Loop platform,
            Consumer<Runnable> mailbox,
            @Nullable ProgramProtocol first,
            Network network,
            List<String> seeds,
            String wanted,
            long cluster,
            Consumer<ClusterMap> onMap,
            Consumer<CallFailure> onExpiry) {
        this.onMap = onMap;
        this.onExpiry = onExpiry;
        this.first = first == null ? this : first;
        attempts = first == null ? new AttemptLog() : first.attempts;
        loop = new ProgramLoop(platform, first == null ? 0 : first.others.count() + 1, mailbox);
        encoder = new MessageEncoder(first == null ? new Milestones() : first.encoder.seen);

        router = new ProgramRouter(platform, network, this::handle, this::rerouted);
        var known = new Seeds(loop, router, seeds, wanted, cluster != 0, this::mapCame, why -> close(why, () -> {}));
        maps = new ClusterMapCache(loop, encoder, router, known, cluster);
        var locators = new LeaderLocators(loop, maps);
        var forwarding = new ForwardingCache();
        selector = new ShardSelector(loop, maps, locators, forwarding);
        var coordinator = new CoordinatorLocator(maps);

        sessions = new ShardSessions(loop, encoder, locators);
        roots = new ProgramRoots(loop, encoder, sessions, first == null ? null : first.roots);
        dispatcher = new Dispatcher(loop, sessions, selector, forwarding, roots);
        delegations = new RootDelegations(loop, dispatcher, first == null ? null : first.delegations);
        migrator = new Migrator(loop, dispatcher, selector, forwarding);
        admin = new AdminClient(loop, encoder, maps);

        var pools = new BlankPools(loop, dispatcher, locators, roots);
        contention = new Contention(loop, dispatcher, selector, forwarding);
        keyBlanks = new KeyBlanks(loop, dispatcher, selector, forwarding, pools, contention);
        committer = new Committer(
                loop,
                dispatcher,
                selector,
                forwarding,
                pools,
                contention,
                this::id,
                first == null ? null : first.committer);
        channels = new ChannelTable(loop, dispatcher, sessions, roots);
        watches = new WatchTable(loop, sessions, forwarding);
        lease = new Lease(
                loop,
                encoder,
                maps,
                coordinator,
                () -> roots.handles() + others.handles(),
                attempts,
                why -> close(why, () -> {}));
        sessions.whyUnready = this.first.lease::whyUnready;
        if (first != null) startBeside(first);
    }

    private void startBeside(ProgramProtocol running) {
        identify(Objects.requireNonNull(running.identity));
        sessions.rollCall.countFrom(running.sessions.rollCall);
        learn(running.maps.routes().map());
        running.others.add(this);
    }

    /** Its place among the program's loops. Any thread may ask. */
    public int loopIndex() {
        return loop.index;
    }

    /** From any of the program's loops. */
    void post(Consumer<ProgramProtocol> task) {
        loop.post(() -> task.accept(this));
    }

    private void onFirstLoop(Consumer<ProgramProtocol> task) {
        if (first == this) task.accept(this);
        else first.post(task);
    }

    long handlesLately() {
        return handlesLately;
    }

    /** Done when it has a lease and the cluster can take requests. A lease of 0 is the default, and -1 is "never". */
    public void join(String name, long leaseMs, long timeoutNs, Caller<Void> caller) {
        if (isRunning(caller)) lease.join(name, leaseMs, timeoutNs, caller);
    }

    /** In place of a join: says the farewell of a program whose loops have stopped. See {@link Lease#standIn}. */
    public void leaveFor(JoinedMessage joined, long timeoutNs, Caller<Void> caller) {
        identify(joined);
        encoder.seen.saw(Refs.DIRECTORY, joined.milestone());
        if (isRunning(caller)) lease.standIn(timeoutNs, caller);
    }

    /** Once it has joined. */
    public JoinedMessage identity() {
        return Objects.requireNonNull(identity);
    }

    /** 0 until it has joined. */
    public int id() {
        return identity == null ? 0 : identity.program();
    }

    /** As {@link io.driftwood.wire.Milestone#past}. */
    public int directoryPast() {
        return encoder.seen.of(Refs.DIRECTORY).past();
    }

    /** As {@link Lease#heardNs}. */
    public long leaseRenewedNs() {
        return lease.heardNs();
    }

    /** Fails all its work, and lets go of everything. The first loop has the others do so too, and then tells the directory. */
    public void close(CallFailure why, Runnable then) {
        var farewell = new LeaveMessage(roots.report().boundaryToLeave(), !channels.isSettled());
        if (first != this && isRunning()) first.post(main -> main.others.ended(farewell));
        end(why);
        others.complete(farewell, whole -> lease.leave(why, whole, then));
    }

    /** The same, once it has sent the acknowledgements and releases that it owes (T2), or has tried for a few seconds. */
    public void closeInOrder(CallFailure why, Runnable then) {
        channels.close(why, () -> close(why, then));
    }

    /** {@link #closeInOrder} also waits, within its few seconds, until the task that this returns has been run. */
    public Runnable holdUpClose() {
        return channels.holdUpClose();
    }

    /** The node has refused a connection, and not for being busy. */
    public void turnedAwayBy(String address, String reason) {
        // Once in, one node that turns us away is no worse than one that is down.
        if (!maps.seeds().hasChosen()) admin.refusedBy(address, reason);
        maps.seeds().refused(address, reason);
    }

    public Seeds seeds() {
        return maps.seeds();
    }

    /** The time when the current piece of the turn began. */
    public long now() {
        return loop.now();
    }

    /** Whether it has many requests in flight, and so may gain by lingering between turns. */
    public boolean isBusy() {
        return sessions.isBusy();
    }

    /** See {@link ShardSessions#lingerNs}. */
    public long lingerNs(int loops) {
        return sessions.lingerNs(loops, router.packetPrice().turnSpacingNs());
    }

    /** How many bytes of requests may wait for all shards together. */
    public void limitQueues(long bytes) {
        sessions.limitQueues(bytes);
    }

    public void readClock() {
        loop.readClock();
    }

    /** The references in it must be held at this instant. */
    public void submit(Request request, long deadlineNs) {
        dispatcher.submit(request, deadlineNs);
    }

    /** See {@link Dispatcher#awaitPassedOn}. */
    public void awaitPassedOn(Request request, long deadlineNs) {
        dispatcher.awaitPassedOn(request, deadlineNs);
    }

    public boolean isWorthPassingOn(long ref) {
        return dispatcher.isWorthPassingOn(ref);
    }

    /** See {@link ProgramRoots#hold}. */
    public void hold(RootSet rootSet, long ref) {
        roots.hold(rootSet, ref);
    }

    public void holdEdges(RootSet rootSet, byte[] bytes, int imageAt) {
        roots.holdEdges(rootSet, bytes, imageAt);
    }

    public void release(RootSet rootSet) {
        channels.held.letGoAllOf(rootSet);
        roots.close(rootSet);
    }

    /** The request sends to a channel. Any thread may call this, before submitting it. */
    public void keepInOrder(Request request, long channel) {
        channels.keepInOrder(request, channel);
    }

    /** Leases the next messages, and puts their references in the root set. The channel must be held at this instant. */
    public void receive(LeaseTerms terms, RootSet rootSet, long untilNs, long timeoutNs, Receive caller) {
        CallFailure why = loop.ended();
        if (why != null) caller.failed(why);
        else channels.receive(terms, rootSet, untilNs, timeoutNs, caller);
    }

    /** Any thread may ask for it, and only the loop may use it. */
    public HeldMessages heldMessages() {
        return channels.held;
    }

    /** See {@link WatchTable#await}. */
    public void awaitChange(ReadSet reads, Caller<Void> caller) {
        if (isRunning(caller)) watches.await(reads, caller);
    }

    /** Gives the reference that the object has where it is now. */
    public void locate(long home, long deadlineNs, Caller<Long> caller) {
        dispatcher.locate(home, deadlineNs, caller);
    }

    public void migrate(long home, Where destination, long deadlineNs, Caller<Void> caller) {
        if (isRunning(caller)) migrator.migrate(home, destination, deadlineNs, caller);
    }

    /** Asks the node at the address, or the coordinator if there is none. The program need not have joined. */
    public void ask(
            @Nullable String address, String command, byte[] arguments, long deadlineNs, Caller<byte[]> caller) {
        if (isRunning(caller)) admin.ask(address, command, arguments, deadlineNs, caller);
    }

    /** See {@link Committer#commit}. */
    public void commit(
            ChangeSet changes,
            RootSet rootSet,
            boolean retries,
            @Nullable Contender contender,
            long deadlineNs,
            @Nullable SpanRecorder trace,
            Caller<long[]> caller) {
        if (!isRunning(caller)) return;
        Caller<long[]> told = channels.held.keepDuring(changes, caller);
        long[] blanks = new long[changes.created().count()];
        Consumer<Consumer<Request>> commit =
                order -> committer.commit(changes, blanks, order, rootSet, retries, contender, deadlineNs, trace, told);
        if (!changes.sends()) commit.accept(decision -> {});
        else
            channels.afterEarlierSends(
                    changes,
                    deadlineNs,
                    told,
                    (home, then) ->
                            committer.takeBlanksEarly(changes.created(), blanks, home, rootSet, deadlineNs, then),
                    commit);
    }

    /** For a transaction that has lost its first conflict. Any thread may call this. */
    public Contender contender(LongSupplier deadlineNs) {
        return contention.new Contender(deadlineNs);
    }

    /** See {@link Contention#outOfTurn}. */
    public @Nullable CallFailure outOfTurn(ChangeSet changes, @Nullable Contender contender) {
        return contention.outOfTurn(changes, contender);
    }

    /** See {@link Contender#awaitTurn}. */
    public void awaitTurn(
            Contender contender,
            @Nullable ChangeSet lost,
            @Nullable Obstacle obstacle,
            long tookNs,
            String why,
            Caller<Void> caller) {
        if (isRunning(caller)) contender.awaitTurn(lost, obstacle, tookNs, why, caller);
    }

    @Override
    public void receive(Link from, Reader frame) {
        if (isRunning()) sessions.midTurn();
        else readClock();
        router.receive(from, frame);
    }

    private void handle(MessageType type, int group, Link from, Reader frame) {
        if (type == MessageType.EXPIRED) {
            ExpiredMessage message = ExpiredMessage.read(frame);
            onFirstLoop(main -> main.expired(message));
        } else if (group == Refs.DIRECTORY || type == MessageType.MAP) {
            fromDirectory(type, from, frame);
        } else {
            ShardSession session = sessions.find(group);
            if (session != null && isRunning()) fromShard(type, session, from, frame);
        }
    }

    private void fromDirectory(MessageType type, Link from, Reader in) {
        switch (type) {
            case MAP -> maps.seeds().offered(from, MapMessage.read(in).map());
            case REDIRECT -> {
                if (!maps.redirected(Refs.DIRECTORY, from, RedirectMessage.read(in))) return;
                lease.redirected();
                admin.redirected();
            }
            case JOINED -> {
                JoinedMessage joined = JoinedMessage.read(in);
                if (lease.awaits(joined)) {
                    identify(joined);
                    encoder.seen.saw(Refs.DIRECTORY, joined.milestone());
                    roots.report().joined(joined.boundary());
                    lease.joined(from, joined);
                }
            }
            case JOIN_CONFIRMED -> lease.confirmed(from, JoinConfirmedMessage.read(in));
            case JOIN_REFUSED -> lease.refused(JoinRefusedMessage.read(in));
            case RENEWED -> {
                lease.heard(from);
                RenewedMessage renewed = RenewedMessage.read(in);
                encoder.seen.saw(Refs.DIRECTORY, renewed.committed());
                renewed(renewed);
                maps.heardOf(from, renewed.mapVersion());
            }
            case BARRIERS -> roots.jointReport().told(BarriersMessage.read(in));
            case ROOTS -> {
                if (id() != 0 && isRunning()) roots.jointReport().asked(from, RootsMessage.read(in));
            }
            case ANSWER -> admin.answered(from, AnswerMessage.read(in));
            default -> throw new MalformedException("the directory does not send " + type + " to a program");
        }
    }

    private void identify(JoinedMessage joined) {
        identity = joined;
        sessions.carry(joined.fence());
        encoder.identify(joined.program(), joined.key(), loop.index);
        router.identify(joined.program(), joined.key(), loop.index);
    }

    private void renewed(RenewedMessage renewed) {
        if (isRunning()) sessions.rollCall.answered(Refs.DIRECTORY);
        sessions.shortages.update(renewed.shortages());
        maps.latestIs(renewed.mapVersion());
        others.tell(other -> other.renewed(renewed));
    }

    private void askDirectory() {
        onFirstLoop(main -> main.lease.speak());
    }

    private void mapCame(Link from, ClusterMap map) {
        boolean hadNone = maps.isEmpty();
        if (!maps.received(from, map)) return;
        mapChanged(map);
        if (hadNone) admin.redirected();
        if (first != this) first.post(main -> main.learn(map));
    }

    /** Takes a map that another of the program's loops has had. */
    private void learn(ClusterMap map) {
        if (maps.routes().update(map)) mapChanged(map);
    }

    private void mapChanged(ClusterMap map) {
        router.update(map);
        selector.update(map);
        // Before callers can see it, or one might name a new shard to a loop that had yet to hear of that.
        others.tell(other -> other.learn(map));
        onMap.accept(map);
        lease.mapChanged();
    }

    private void fromShard(MessageType type, ShardSession session, Link from, Reader in) {
        if (type.isReply()) encoder.seen.saw(session.shard, header.read(in).committed());
        if (type.isReply()) delegations.replied(session.shard, header.recalls());
        switch (type) {
            case REPLY -> session.replied(from, header, reply.read(in), in);
            case PROVISIONAL_REPLY -> session.repliedProvisionally(from, header, provisionalReply.read(in), in);
            case PASSED_REPLY -> dispatcher.passedReply(session.shard, PassedReplyMessage.read(in), in);
            case TERM_CHECK_REPLY -> session.termChecked(from, termCheckReply.read(in));
            case REDIRECT -> session.redirected(from, RedirectMessage.read(in));
            case RESTARTED ->
                sessions.rollCall.restarted(session.shard, from, RestartedMessage.read(in), this::askDirectory);
            case HINTS -> session.hinted(HintsMessage.read(in));
            case FENCE_ACK -> session.fenced(from);
            case MARK_ACK -> roots.report().acknowledged(session.shard, from, MarkAckMessage.read(in));
            case GATHER_DECLINED -> roots.report().declined(session.shard, from, GatherDeclinedMessage.read(in));
            case ROOT_UPDATE_ACK ->
                roots.updates()
                        .acknowledged(
                                session.shard, RootUpdateAckMessage.read(in).sequence());
            case WAKE -> {
                long token = WakeMessage.read(in).token();
                channels.woken(token);
                watches.woken(token);
                contention.woken(session.shard, token);
                dispatcher.lockWaits.woken(session.shard, token);
            }
            default -> throw new MalformedException("a shard does not send " + type + " to a program");
        }
    }

    @Override
    public void disconnected(Link link) {
        Link lost = router.disconnected(link);
        if (lost == null || !isRunning()) return;
        sessions.disconnected(lost);
        maps.seeds().disconnected(lost);
    }

    private void rerouted(Link link) {
        if (isRunning()) sessions.rerouted(link);
    }

    @Override
    public boolean endTurn() {
        boolean more = isRunning() && sendRequests();
        router.flush();
        handlesLately = roots.handles();
        return more;
    }

    private boolean sendRequests() {
        sessions.midTurn();
        loop.runBeforeFlush();
        channels.beforeFlush();
        boolean more = roots.scanSome();
        sessions.flush();
        return more;
    }

    private void expired(ExpiredMessage message) {
        if (message.program() != id() || id() == 0) return;
        CallFailure why =
                new CallFailure(CallFailure.Kind.EXPIRED, "program " + id() + " has expired, and its handles are void");
        if (isRunning()) onExpiry.accept(why);
        end(why);
        lease.expired(why);
    }

    private void end(CallFailure why) {
        if (!isRunning()) return;
        loop.end(why);
        others.tell(other -> other.close(why, () -> {}));
        channels.end(why);
        watches.end(why);
        contention.end(why);
        admin.end(why);
        for (Request request : roots.requests()) dispatcher.fail(request, why);
    }

    public boolean isRunning() {
        return loop.ended() == null;
    }

    private boolean isRunning(Caller<?> caller) {
        CallFailure why = loop.ended();
        if (why != null) caller.failed(why);
        return why == null;
    }

    /** Any thread may ask. */
    public long requestsSent() {
        return sessions.requestsSent();
    }
}
