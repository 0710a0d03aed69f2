package io.driftwood.shard;

import io.driftwood.gc.shard.LeaderCollector;
import io.driftwood.platform.Alarm;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.raft.Group;
import io.driftwood.shard.access.LeaseTable;
import io.driftwood.shard.access.Pins;
import io.driftwood.shard.access.RootProtection;
import io.driftwood.shard.activity.Inspections;
import io.driftwood.shard.commit.HomeCopies;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.RootsStatus;
import io.driftwood.wire.Routes;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.CensusMessage;
import io.driftwood.wire.message.ConvoyMessage;
import io.driftwood.wire.message.DeliverAckMessage;
import io.driftwood.wire.message.FilledMessage;
import io.driftwood.wire.message.InquireMessage;
import io.driftwood.wire.message.PassedReadMessage;
import io.driftwood.wire.message.ProbeAckMessage;
import io.driftwood.wire.message.ProbeMessage;
import io.driftwood.wire.message.RelinkMessage;
import io.driftwood.wire.message.ShardMarkAckMessage;
import io.driftwood.wire.message.ShardMarkMessage;
import io.driftwood.wire.message.ShortcutMessage;
import io.driftwood.wire.message.StepMessage;
import io.driftwood.wire.message.WhoLeadsMessage;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a member does only while it leads. A new term starts with a new one, so nothing stale can linger. */
final class ShardLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLeader.class);

    /** While there are timed pins or leases the clock goes into the log this often, so that a failover loses little of it. */
    private static final long CLOCK_PERIOD_MS = 5_000;

    private static final int MAX_IDLE_BYTES = 64 << 10;

    /** Of objects that are on their way to one shard. They share a link with Raft, and are repeated while they wait. */
    private static final int MOVE_WINDOW_BYTES = 1 << 20;

    private final ShardState state;
    private final ShardContext context;
    private final Loop loop;
    private final Routes routes;
    private final long resendNs;
    private final Alarm alarm;
    private final Account clientRoots;
    private final CollectorInbox inbox;
    private final HomeCopies copies;
    private final DeliverySender deliveries;
    private final DeliveryReceiver arrivals;
    private final LockMonitor lockMonitor;
    private final StuckMoves stuckMoves;

    private final FoundingSteps founding;
    private final MigrantCensus census;
    private final Interpreter interpreter;
    private final long startNs;
    private final long startClockMs;
    private final Reader peek = new Reader();
    private final ShardMarkMessage marks = new ShardMarkMessage();
    private final Writer out = new Writer();
    private final Int2IntHashMap movingBytes = new Int2IntHashMap(-1);
    private long nextMoveCheckNs;
    private long nextSearchNs;

    /** The version that will be in force for the next record to be added. */
    private int loggedProtocol;

    /** The same for the settings, and the map by which this leader last chose them. */
    private ShardSettings loggedSettings;

    private ClusterMap mapOfSettings = ClusterMap.EMPTY;

    final ProposalBatcher log;
    final LeaderCollector collector;
    final RequestHandler handler;
    final RootChangeLogger rootChanges;
    final HoldKeeper hold;
    final Inspections inspections;

    ShardLeader(Group group, ShardState state, Interpreter interpreter, ShardContext context, ShardTimes times) {
        this.state = state;
        this.context = context;
        this.loop = context.loop();
        this.routes = context.routes();
        this.resendNs = context.settings().resendNs();
        this.alarm = new Alarm(loop);
        this.startNs = loop.nanoTime();
        this.startClockMs = state.clockMs;
        this.nextMoveCheckNs = startNs;
        this.nextSearchNs = startNs;
        this.loggedProtocol = state.protocol;
        this.loggedSettings = state.settings;
        this.log = new ProposalBatcher(group, context, this::clockMs, times);

        this.clientRoots = context.budget().open(Use.CLIENT_ROOTS);
        this.collector = state.collector.startLeading(log, clientRoots);
        this.inbox = new CollectorInbox(collector, context);
        this.copies = new HomeCopies(context.budget().open(Use.COPIES), times.copies());
        this.handler = new RequestHandler(group, state, interpreter, log, collector, copies, context, times.reads());
        this.deliveries = new DeliverySender(group.id(), state.outbox, copies, log, context);
        this.arrivals = new DeliveryReceiver(state, log, context);
        this.lockMonitor = new LockMonitor(group.id(), group.term(), state.locks, context);
        this.stuckMoves = new StuckMoves(state, log, startNs);

        this.founding = new FoundingSteps(state, log, context);
        this.census = new MigrantCensus(state, log, context);
        this.hold = new HoldKeeper(state, log, routes);
        this.rootChanges = new RootChangeLogger(
                state.roots.protection.history, startClockMs, state.mutator.isReadOnly() ? LOG::debug : LOG::info);
        this.interpreter = interpreter;
        this.inspections = new Inspections(state.heap, state.mutator, loop, context.turn(), interpreter::sampleWith);
        interpreter.countIn(times.contention());
        state.outbox.listen(deliveries, copies);
        for (Move move : state.outgoing.all()) move.asked = false;
    }

    /** Gives back all that the term held of the node's budget. */
    void close() {
        state.outbox.listen(null, null);
        inspections.close();
        interpreter.countIn(null);
        copies.close();
        log.close();
        handler.close();
        inbox.close();
        clientRoots.giveBackAll();
    }

    private long clockMs() {
        return startClockMs + (loop.nanoTime() - startNs) / 1_000_000;
    }

    void fromProgram(MessageType type, long session, Link from, Reader body) {
        // G3: a frame that waits meets the fence when it is taken, and not before.
        if (type == MessageType.MARK || type == MessageType.GATHER || type == MessageType.ROOT_UPDATE)
            inbox.add(body, frame -> handler.receive(type, session, from, frame));
        else handler.receive(type, session, from, body);
    }

    void receive(MessageType type, Link from, Reader body) {
        // Whatever is dropped here is sent again.
        if (type != MessageType.STEP && founding.isDormant()) return;
        // The body itself stays where it is, since a migration's goes into the log whole.
        peek.wrap(body.array(), body.position(), body.remaining());
        switch (type) {
            case SHARD_MARK, PACKED_MARK ->
                inbox.add(body, frame -> marked(from, marks.read(type, state.heap.shard(), frame)));
            case SHARD_MARK_ACK -> {
                var ack = ShardMarkAckMessage.read(peek);
                collector.marksAcknowledged(ack.destination(), ack.cycle(), ack.token());
            }
            case SHORTCUT -> inbox.add(body, frame -> collector.receiveShortcuts(ShortcutMessage.read(frame), frame));
            case MOVE -> {
                MoveMessage move = MoveMessage.read(peek);
                // T7: by the earlier version's rules its id would be dropped, and its oldest would unpin copies.
                if (move.checkRest(peek) && !state.copiesHaveIds()) return;
                if (log.admitsWaiter(Priority.SMALL) && log.add(RecordKind.MOVE, body))
                    log.afterApply(() -> acknowledge(from, move));
            }
            case MOVE_ACK -> {
                var ack = MoveAckMessage.read(peek);
                stuckMoves.answered(ack.sender(), loop.nanoTime());

                if (state.outgoing.hear(ack)) log.add(RecordKind.MOVE_ACK, body);
            }
            case STEP -> founding.asked(from, StepMessage.read(peek));
            case PROBE -> founding.probed(from, ProbeMessage.read(peek));
            case RELINK -> founding.relink(from, RelinkMessage.read(peek));
            case CENSUS -> census.told(from, CensusMessage.read(peek), body);
            case PROBE_ACK -> {
                var ack = ProbeAckMessage.read(peek);
                founding.answered(ack);
                census.answered(ack);
            }
            case PASSED_READ -> handler.passed(PassedReadMessage.read(peek), peek);
            case CONVOY -> handler.convoyCame(ConvoyMessage.read(peek));
            case DELIVER -> arrivals.receive(from, body);
            case DELIVER_ACK -> deliveries.acknowledged(DeliverAckMessage.read(peek), false);
            case FILLED -> deliveries.acknowledged(FilledMessage.read(peek).ack(), true);
            case INQUIRE -> {
                if (!InquireMessage.read(peek).transactions().isEmpty())
                    log.add(RecordKind.INQUIRE, body, Priority.SYSTEM);
            }
            default -> throw new MalformedException(type + " is not for a shard");
        }
    }

    RootsStatus rootsStatus() {
        return state.roots.protection.status(clockMs());
    }

    /** If the log has no room just now, the operator asks again. */
    void command(RootCommand command, Consumer<RootsStatus> answer, Consumer<String> refusal) {
        if (state.protocol < command.sinceProtocol()) {
            refusal.accept("the roots' shard has yet to switch to protocol version " + command.sinceProtocol()
                    + ". Try again once the upgrade is finished");
            return;
        }
        Writer record = new Writer();
        command.write(record);
        if (!log.admitsWaiter(Priority.SMALL) || !log.add(RecordKind.ROOT_COMMAND, Reader.of(record.toArray()))) return;
        log.afterApply(() -> {
            RootProtection protection = state.roots.protection;
            if (protection.isDone(command)) {
                rootChanges.log(command);
                answer.accept(rootsStatus());
            } else {
                refusal.accept(Objects.requireNonNullElse(
                        protection.obstacleTo(command), "the root has just changed. Try again"));
            }
        });
    }

    private void marked(Link from, ShardMarkMessage marks) {
        if (!log.admitsWaiter(Priority.SYSTEM)) return;
        int source = marks.source();
        var ack = new ShardMarkAckMessage(state.heap.shard(), marks.cycle(), marks.token());
        collector.receiveMarks(
                marks.cycle(), marks.refs(), marks.count(), marks.hops(), () -> from.defer(ack.frame(out, source)));
    }

    private void acknowledge(Link to, MoveMessage move) {
        long copy = state.incoming.copy(move.source(), move.id());
        to.send(new MoveAckMessage(state.heap.shard(), move.id(), move.stage(), copy).frame(out, move.source()));
    }

    /** What rides in any entry goes in this one too, or it would wait for one that the turn's end does not make. */
    void propose() {
        if (founding.isDormant()) return;
        arrivals.endTurn();
        deliveries.endTurn();
        log.flush();
    }

    void endTurn() {
        if (founding.isDormant()) {
            log.flush();
            return;
        }
        if (loggedProtocol < routes.map().protocol()) logProtocol(routes.map().protocol());
        if (loggedProtocol >= ShardSettings.SINCE_PROTOCOL && mapOfSettings != routes.map()) logSettings(routes.map());
        handler.endTurn();
        arrivals.endTurn();
        deliveries.endTurn();
        copies.yieldRoom();
        lockMonitor.endTurn();
        hold.endTurn();
        census.endTurn();
        if (!state.outgoing.all().isEmpty()) stuckMoves.look(loop.nanoTime());
        log.flush();
        if (!state.outgoing.all().isEmpty()) driveMoves(loop.nanoTime());

        keepTime();
    }

    /** U3. If there is no room, the next turn tries again. */
    private void logProtocol(int version) {
        ClusterMap map = routes.map();
        boolean isNew = loggedProtocol == VersionRange.FIRST && state.heap.slotCount() == 0;
        if (map.hasFormer() && isNew && state.founding.stepIn(map.cluster()) == 0)
            if (!log.add(
                    RecordKind.ADDED, Reader.of(new Writer().i64(map.cluster()).toArray()), Priority.SYSTEM)) return;
        if (state.protocol >= version || log.addProtocol(version)) loggedProtocol = version;
    }

    /** M2. If there is no room, the next turn tries again. */
    private void logSettings(ClusterMap map) {
        ShardSettings settings = ShardSettings.choose(state.heap.shard(), map, context);
        if (!settings.equals(loggedSettings)) {
            Writer record = new Writer();
            settings.write(record);
            if (!log.add(RecordKind.SETTINGS, Reader.of(record.toArray()), Priority.SYSTEM)) return;
        }
        loggedSettings = settings;
        mapOfSettings = map;
    }

    boolean slice() {
        if (founding.isDormant()) return false;
        // V4. Most of a backup's objects are not in memory, so a trace would take the rest for garbage.
        if (state.mutator.isReadOnly()) return inbox.slice() || handler.isBehind();
        boolean worked = founding.slice();
        worked |= census.slice();
        worked |= inbox.slice();
        worked |= collector.slice();
        worked |= inspections.slice();
        return handler.referrers.slice() || worked || handler.isBehind();
    }

    /**
     * Calls on the object wait for its move. A question may be large and goes into the peer's log, so it is seldom
     * repeated. Instead the peer's members are asked who leads, and the question follows a new leader at once.
     */
    private void driveMoves(long nowNs) {
        long checkNs = resendNs / 16;
        if (state.outgoing.hasNews || nowNs - nextMoveCheckNs >= 0) {
            state.outgoing.hasNews = false;
            nextMoveCheckNs = nowNs + checkNs;
            movingBytes.clear();
            for (Move move : state.outgoing.all()) {
                if (!isInWindow(move)) continue;
                // M4: a repeat that left before its first copy could have crossed a narrow link would jam that.
                long waitNs = Math.max(resendNs, StuckMoves.crossingNs(bytesUpTo(move)));
                if (!move.asked || isStale(move, waitNs, nowNs)) ask(move, waitNs, nowNs);
            }
            if (nowNs - nextSearchNs >= 0) searchForLeaders(nowNs, checkNs);
        }
        alarm.ringWithin(nextMoveCheckNs - nowNs, nowNs);
    }

    /** Called for each move, oldest first. */
    private boolean isInWindow(Move move) {
        if (move.stage != Move.Stage.SAVE) return true;
        int aheadBytes = movingBytes.getOrDefault(move.peer(), 0);
        if (aheadBytes >= MOVE_WINDOW_BYTES) return false;
        movingBytes.put(move.peer(), aheadBytes + state.heap.cellBytes(Refs.slot(move.object)));
        return true;
    }

    /** Just after {@link #isInWindow}: its own bytes, and those of the older moves to the same shard. */
    private int bytesUpTo(Move move) {
        return move.stage == Move.Stage.SAVE ? movingBytes.get(move.peer()) : 0;
    }

    /** It has had its time behind all that was ahead of it, or the peer has been silent for too long for what still is. */
    private boolean isStale(Move move, long waitNs, long nowNs) {
        return nowNs - move.repeatAtNs >= 0
                || Math.min(nowNs - move.askedAtNs, stuckMoves.silentNs(move.peer(), nowNs)) >= waitNs
                || move.recipient.hasMissed(routes, move.peer());
    }

    private void ask(Move move, long waitNs, long nowNs) {
        state.outgoing.writeQuestion(move, out);
        Link link = routes.toLeader(move.peer());
        if (link != null) link.send(out);
        if (state.outgoing.needsProof(move)) prove(move);
        out.reset(MAX_IDLE_BYTES);
        if (!move.asked) move.firstAskedAtNs = nowNs;
        move.asked = true;
        move.askedAtNs = nowNs;
        move.repeatAtNs = nowNs + waitNs;
        move.recipient.sent(routes, move.peer());
    }

    /** T7. The UNPIN would do, but that waits for the object's birthplace, which may be down. */
    private void prove(Move move) {
        new MoveMessage(state.heap.shard(), move.id, Move.Stage.PROVE, 0).frame(out, move.destination);
        Link link = routes.toLeader(move.destination);
        if (link != null) link.send(out);
        if (move.asked) routes.sendToOthers(move.destination, out);
    }

    /** For the peers that are late; and less often once they have been late for longer than a failover takes. */
    private void searchForLeaders(long nowNs, long checkNs) {
        IntHashSet searched = new IntHashSet();
        long gapNs = resendNs;
        for (Move move : state.outgoing.all()) {
            if (!move.asked) continue;
            long lateNs = nowNs - move.firstAskedAtNs;
            gapNs = Math.min(gapNs, lateNs / 32);
            if (lateNs < 2 * checkNs || !searched.add(move.peer())) continue;
            routes.sendToOthers(move.peer(), new WhoLeadsMessage().frame(out, move.peer()));
        }
        nextSearchNs = nowNs + Math.max(checkNs, gapNs);
    }

    private void keepTime() {
        Pins.Ticket ticket = state.pins.nextToEnd();
        LeaseTable.CellLease lease = state.channels.leases.nextToEnd();
        long endMs = Math.min(
                ticket == null ? Long.MAX_VALUE : ticket.endMs(), lease == null ? Long.MAX_VALUE : lease.endMs());
        endMs = Math.min(endMs, state.pins.former.nextEndMs());
        if (state.channels.leases.nextFenced() != null) endMs = state.clockMs - 1;
        if (endMs == Long.MAX_VALUE) return;
        long leftMs = Math.min(endMs + 1, state.clockMs + CLOCK_PERIOD_MS) - clockMs();
        if (leftMs <= 0) log.proposeClock();
        else alarm.ringWithin(leftMs * 1_000_000, loop.nanoTime());
    }
}
