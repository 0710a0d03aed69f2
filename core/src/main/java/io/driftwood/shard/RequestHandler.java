package io.driftwood.shard;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.local.ClientRootSet;
import io.driftwood.gc.shard.LeaderCollector;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.platform.MemoryBudget.Use;
import io.driftwood.platform.TimeHistogram;
import io.driftwood.raft.Group;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.shard.access.Pins;
import io.driftwood.shard.access.TableSpace.Table;
import io.driftwood.shard.commit.CopyBatch;
import io.driftwood.shard.commit.HomeCopies;
import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Routes;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.BarriersMessage;
import io.driftwood.wire.message.ConvoyMessage;
import io.driftwood.wire.message.ExpiredMessage;
import io.driftwood.wire.message.FenceAckMessage;
import io.driftwood.wire.message.GatherDeclinedMessage;
import io.driftwood.wire.message.GatherMessage;
import io.driftwood.wire.message.MarkAckMessage;
import io.driftwood.wire.message.MarkMessage;
import io.driftwood.wire.message.PassedReadMessage;
import io.driftwood.wire.message.PassedReplyMessage;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.ProvisionalReplyMessage;
import io.driftwood.wire.message.ReadMessage;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ReplyMessage;
import io.driftwood.wire.message.RootUpdateAckMessage;
import io.driftwood.wire.message.RootUpdateMessage;
import io.driftwood.wire.message.WakeMessage;
import io.driftwood.wire.message.WatchMessage;
import io.driftwood.wire.message.WriteMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's dealings with programs during one term: what it lets into the log, and what it answers. */
final class RequestHandler {
    /** A program's last replies are kept until its next write, unless they are worth a record of their own. */
    private static final int WORTH_FORGETTING_BYTES = 64 << 10;

    private static final int MAX_IDLE_BYTES = 1 << 20;

    /**
     * M2. Half are kept for programs' first loops: all that can be live, and as many again that have expired and are not
     * fenced here yet.
     */
    static final int MAX_SESSIONS = 4 * Limit.PROGRAMS.max();

    /** So many have room however low the limit on tables is. */
    private static final int MIN_SESSIONS = 1024;

    /** For so long after a majority has let it begin, a leader answers a search for it without asking them again. */
    private static final long NEW_LEADER_NS = 100_000_000;

    /** G9. A frame that cuts so many references to other shards is a flood. */
    private static final int FLOOD_CUTS = 4096;

    private static final int LARGE_WRITE_BYTES = 128 << 10;

    private final Group group;
    private final Loop loop;
    private final long beganNs;
    private final int shard;
    private final ShardState state;
    private final Interpreter interpreter;
    private final ProposalBatcher log;
    private final LeaderCollector collector;
    private final Routes routes;
    private final Reads reads;
    private final ReadRunner runner;
    private final TurnCaller turns;
    private final LockWaiters lockWaiters;
    private final CreditPool readCredit;
    private final CreditPool writeCredit;
    private final BacklogWatch backlog;
    private final Long2ObjectHashMap<ClientConnection> clients = new Long2ObjectHashMap<>();
    private final Reader peek = new Reader();
    private final Account readAccount;
    private final Writer out = new Writer();
    private final ReplyHeader header = new ReplyHeader();
    private final ReadMessage readMessage = new ReadMessage();
    private final WriteMessage writeMessage = new WriteMessage();
    private final ReplyMessage reply = new ReplyMessage();
    private final ProvisionalReplyMessage provisionalReply = new ProvisionalReplyMessage();
    private ClusterMap loggedMap = ClusterMap.EMPTY;
    private int clientsAfterTidying;
    private int fencedAtTidying;
    private long applyingSinceNs;

    /** What the frame that is being applied has taken of earlier turns. */
    private long appliedForNs;

    /** Whose frame the interpreter has. */
    private long runningSession;

    final Referrers referrers;
    final Watches watches;
    long requests;

    /** What this leader knows of a program beyond its {@link ClientSession}. */
    private final class ClientConnection implements Consumer<Writer> {
        final long id;
        final CreditPool.Share readShare = new CreditPool.Share();
        final CreditPool.Share writeShare = new CreditPool.Share();
        Link link;
        long lastProposed;

        /** Frames that have not run yet. A tiny one can cost milliseconds, so their bytes are no bound. */
        int readsWaiting;

        int writesWaiting;

        /** A1: what has been left out of those frames in the log, and took credit all the same. */
        long unloggedBytes;

        /** G9: the latest in which one of its frames was a flood. */
        long floodedInCycle = -1;

        ClientConnection(long id, Link link) {
            this.id = id;
            this.link = link;
        }

        /** Sends the reply to the WRITE that is being applied. */
        @Override
        public void accept(Writer frame) {
            reply(this, true, link, frame);
            writeCredit.worked(appliedForNs + loop.nanoTime() - applyingSinceNs);
            appliedForNs = 0;
        }
    }

    RequestHandler(
            Group group,
            ShardState state,
            Interpreter interpreter,
            ProposalBatcher log,
            LeaderCollector collector,
            HomeCopies copies,
            ShardContext context,
            TimeHistogram readTimes) {
        this.group = group;
        this.loop = context.loop();
        this.beganNs = loop.nanoTime();
        this.routes = context.routes();
        this.shard = state.heap.shard();
        this.state = state;
        this.interpreter = interpreter;
        this.log = log;
        this.collector = collector;
        this.readAccount = context.budget().open(Use.READS);
        this.reads = new Reads(
                group, context.loop(), readAccount, state.prefetcher, new CopyBatch(copies), readTimes, this::due);
        this.runner = new ReadRunner(interpreter, loop);
        this.turns = new TurnCaller(
                state, log, (id, claim) -> wake(id, WakeMessage.forClaim(claim).token()));
        this.readCredit = new CreditPool(beganNs);
        this.writeCredit = new CreditPool(beganNs);
        this.backlog = new BacklogWatch(beganNs);
        this.referrers = new Referrers(state);
        this.watches = new Watches(state, interpreter.tables(), loop, context.budget());
        this.lockWaiters = new LockWaiters(context.budget().open(Use.WATCHES), this::wake);
        interpreter.results().listenForLocks(rank -> lockWaiters.add(runningSession, rank));
        state.participant.listen(lockWaiters);
    }

    void receive(MessageType type, long id, Link from, Reader body) {
        if (refuseIfFenced(id, from)) return;
        ClientConnection client = admit(id, from);
        if (client == null) return; // It sends again, and by then a fence may have made room.
        switch (type) {
            case READ, PROVISIONAL_READ, IMMUTABLE_READ -> {
                readMessage.read(peekAt(body));
                boolean isEmpty = !peek.hasMore();
                Interpreter.checkFraming(peek);
                client.link = from;
                if (turns.isTooSoon(id, requestsOf(body, ReadMessage.HEAD_BYTES)))
                    readAfterApply(id, from, body, servedAs(type, isEmpty));
                else queueRead(id, client, from, body, servedAs(type, isEmpty));
            }
            case WRITE -> write(id, client, from, body);
            case ROOT_UPDATE -> updateRoots(id, from, RootUpdateMessage.read(body));
            case MARK -> mark(id, from, MarkMessage.read(body));
            case GATHER -> gather(id, from, GatherMessage.read(body));
            case WATCH -> watches.receive(id, from, WatchMessage.read(body));
            default -> throw new MalformedException(type + " is not for a shard");
        }
    }

    /** A1. It comes just before the READ or WRITE that brought it. */
    void asked(long id, boolean writes, Link from, ProgramHeader demand) {
        ClientConnection client = state.collector.isFenced(SessionId.program(id)) ? null : admit(id, from);
        if (client == null) return;
        if (writes) writeCredit.asked(client.writeShare, demand, loop.nanoTime());
        else readCredit.asked(client.readShare, demand, loop.nanoTime());
    }

    private void reply(ClientConnection client, boolean toWrite, Link to, Writer frame) {
        stamp(client, toWrite, frame);
        to.send(frame);
    }

    private void stamp(ClientConnection client, boolean toWrite, Writer frame) {
        LogPosition committed = group.committed();
        Milestone reached = header.committed();
        if (reached.index() != committed.index()) reached = new Milestone(committed.past(), committed.index());
        header.set(group.term(), reached);
        ClientSession session = state.sessions.get(client.id);
        header.writing(session == null ? 0 : session.lastWrite, client.lastProposed);
        if (!toWrite) header.granting(readCredit.grant(client.readShare), readCredit.bottleneck());
        else if (isAheadOfMarks(client)) header.granting(1, Bottleneck.COLLECTOR);
        else header.granting(writeCredit.grant(client.writeShare), writeCredit.bottleneck());
        header.knowing(state.roots.delegated.recalls());
        header.stamp(frame);
    }

    private MessageType servedAs(MessageType type, boolean isEmpty) {
        // R2 is not at stake: the answer shows nothing, and all that waited out the election waits for it.
        if (type == MessageType.READ && isEmpty && loop.nanoTime() - beganNs < NEW_LEADER_NS)
            return MessageType.IMMUTABLE_READ;
        boolean nobodyCanConfirm = type == MessageType.PROVISIONAL_READ && group.quorumPeers().length == 0;
        return nobodyCanConfirm ? MessageType.READ : type;
    }

    /** T5. The answer waits for the log, since a write of an expired program may be there already, and not yet applied. */
    void fence(int program, Link from, ExpiredPrograms fence) {
        if (refuseIfFenced(program, from) || !log.admitsWaiter(Priority.SMALL)) return;
        collector.fence(fence, () -> from.send(new FenceAckMessage().frame(out, shard)));
    }

    /** I4: another shard has passed on what the program is about to ask. If it is dropped, the program does ask. */
    void passed(PassedReadMessage head, Reader requests) {
        Interpreter.checkFraming(peekAt(requests));
        ClientConnection client = clients.get(head.session());
        if (client != null) queuePassed(client, client.link, head.budget(), requests);
    }

    /** I5. */
    void convoyCame(ConvoyMessage message) {
        for (ConvoyMessage.Stop stop : message.stops()) Interpreter.checkFraming(Reader.of(stop.requests()));
        ClientConnection client = clients.get(message.session());
        if (client == null) {
            Convoy.turnBack(message, routes, out);
            return;
        }
        Convoy convoy = new Convoy(message, client.link);
        // M1: what it carries is in no account, so it may wait only for the end of this turn.
        boolean isQueued = !message.stops().isEmpty()
                && !reads.isBehind()
                && queuePassed(
                        client,
                        convoy,
                        message.budget(),
                        Reader.of(message.stops().getFirst().requests()));
        if (!isQueued) convoy.end(out);
    }

    private boolean queuePassed(ClientConnection client, Link replyTo, long budget, Reader requests) {
        // Q3: the program has had no contact with this shard, and this is no reason to break the boundary.
        if (state.collector.boundary().lacksProgram(SessionId.program(client.id))) return false;
        // It waits as a frame of the program's would, with its budget in place of a number.
        out.truncate(0).i64(budget).i64(0).raw(requests.array(), requests.position(), requests.remaining());
        return queueRead(client.id, client, replyTo, peek.wrap(out.array(), 0, out.length()), MessageType.PASSED_READ);
    }

    private boolean queueRead(long id, ClientConnection client, Link from, Reader body, MessageType type) {
        if (client.readsWaiting >= MessageType.MAX_WRITES_IN_FLIGHT
                || !reads.add(id, from, body, type, priority(client.readsWaiting, body))) return false;
        client.readsWaiting++;
        readCredit.countInside(1, loop.nanoTime());
        return true;
    }

    private static Priority priority(int framesWaiting, Reader body) {
        return framesWaiting == 0 ? ProposalBatcher.priority(body.remaining()) : Priority.BULK;
    }

    /** The body itself stays where it is, since it may be queued or logged whole. */
    private Reader peekAt(Reader body) {
        return peek.wrap(body.array(), body.position(), body.remaining());
    }

    private Reader requestsOf(Reader body, int headBytes) {
        peekAt(body).skip(headBytes);
        return peek;
    }

    private void wake(long id, long token) {
        ClientConnection client = clients.get(id);
        if (client != null) client.link.send(new WakeMessage(token).frame(out, shard));
    }

    /** T3: an expired program is told so, and never learns what has become of its objects. */
    private boolean refuseIfFenced(long id, Link from) {
        if (!state.collector.isFenced(SessionId.program(id))) return false;
        from.send(new ExpiredMessage(SessionId.program(id)).frame(out, shard));
        return true;
    }

    /** If the frame is a plain READ, the leader has been confirmed since it came. */
    private void due(long id, Link from, Reader body, MessageType type) {
        ClientConnection client = clients.get(id);
        if (client != null) client.readsWaiting--;
        long nowNs = loop.nanoTime();
        readCredit.countInside(-1, nowNs);
        // Only the connections of fenced programs are ever forgotten.
        if (!refuseIfFenced(id, from)) read(Objects.requireNonNull(client), from, body, type, nowNs);
    }

    private void read(ClientConnection client, Link from, Reader body, MessageType type, long sinceNs) {
        long id = client.id;
        if (state.collector.boundary().lacksProgram(SessionId.program(id))) {
            // Q3: the reply may show a new object to an absent program, so the log must forget the outage boundary
            // first.
            if (collector.proposeToForgetBoundary()) readAfterApply(id, from, body, type);
            return;
        }
        long number = readMessage.read(body).number();
        boolean wasPassed = type == MessageType.PASSED_READ;
        interpreter.passedOn().begin(wasPassed ? number : PassedOn.BUDGET);
        if (wasPassed) {
            number = ClientRootSet.UNNUMBERED;
            new PassedReplyMessage(peekAt(body).rest()).frame(out, shard);
        } else if (type == MessageType.PROVISIONAL_READ)
            provisionalReply.set(group.quorumPeers(), number).frame(out, shard);
        else reply.set(number).frame(out, shard);
        FrameKind kind = type == MessageType.IMMUTABLE_READ || wasPassed ? FrameKind.IMMUTABLE_READ : FrameKind.READ;
        int bytes = body.remaining() - out.length();
        runningSession = id;
        int count = runner.run(body, SessionId.program(id), kind, number, out, collector.clientRoots(id), sinceNs);
        requests += count;
        readCredit.answered(client.readShare, bytes + out.length(), count, sinceNs);
        replyAndPassOn(client, from, type == MessageType.PROVISIONAL_READ && count == 1);
        readCredit.worked(loop.nanoTime() - sinceNs);
        out.reset(MAX_IDLE_BYTES);
    }

    /** @param isLoneFirstTry whether the frame has no other request to be held up by a convoy, and has not been lost before */
    private void replyAndPassOn(ClientConnection client, Link to, boolean isLoneFirstTry) {
        PassedOn rest = interpreter.passedOn();

        stamp(client, false, out);
        if (isLoneFirstTry && routes.arePacketsDear() && Convoy.canTake(out, rest)) {
            Convoy.begin(client.id, shard, group.leaderNode(), out, to).goOn(rest, routes, out);
            return;
        }
        to.send(out);
        if (to instanceof Convoy convoy) convoy.goOn(rest, routes, out);
        else rest.send(client.id, routes);
    }

    private void readAfterApply(long id, Link from, Reader body, MessageType type) {
        ClientConnection client = clients.get(id);
        if (client == null || !log.admitsWaiter(Priority.BULK) || !readAccount.tryTake(body.remaining(), Priority.BULK))
            return;
        client.readsWaiting++;
        byte[] frame = Arrays.copyOfRange(body.array(), body.position(), body.position() + body.remaining());
        log.afterApply(() -> {
            readAccount.giveBack(frame.length);
            client.readsWaiting--;
            // M4: back in the queue, since all that have waited come due at once.
            queueRead(id, client, from, Reader.of(frame), type);
        });
    }

    private void write(long id, ClientConnection client, Link from, Reader body) {
        WriteMessage write = writeMessage.read(peekAt(body));
        long number = write.number();
        Interpreter.checkFraming(peek);
        client.link = from;
        ClientSession session = state.sessions.get(id);
        if (session != null && number <= session.lastWrite) {
            // Q3 again. Applying a repeat forgets the outage boundary, and then answers it.
            if (state.collector.boundary().lacksProgram(SessionId.program(id))) {
                propose(id, client, body);
            } else {
                state.sessions.resend(session, number, frame -> reply(client, true, from, frame));
            }
            return;
        }
        // Keep repeats, and frames that have overtaken another, out of the log. The program sends them again.
        long last = Math.max(client.lastProposed, session == null ? 0 : session.lastWrite);
        if (!WriteApplier.isNext(write, last)) return;
        // M2: even a frame that is wholly refused leaves a reply. A program that keeps to its window never has more.
        int kept = session == null ? 0 : session.replies.countAfter(write.resolved());
        if (kept + client.writesWaiting >= MessageType.MAX_WRITES_IN_FLIGHT) return;
        if (session == null && !hasRoomForSession()) return;
        long flood = floodIn(client, body);
        // G9. A program that cuts references faster than their marks are answered would have every cycle given up.
        if ((flood > 0 && !admitsCuts(flood)) || !propose(id, client, body)) return;
        client.lastProposed = number;
        if (flood > 0) collector.expectCuts(flood);
    }

    /** M2. A refusal would itself need a session, so the frame is dropped, and sent again. */
    private boolean hasRoomForSession() {
        return state.sessions.count() < MIN_SESSIONS || state.space.hasRoom(Table.SESSIONS, ClientSession.ROW_BYTES);
    }

    /**
     * G9: how many references the frame may cut, if it may be a flood, and otherwise 0. A large one may cut as many as it brings.
     * It is read only if it would have to wait, or its program has shown that its small ones can cut as many.
     */
    private long floodIn(ClientConnection client, Reader body) {
        if (!collector.isBarrierOn()) return 0;
        if (client.floodedInCycle != state.collector.cycle()) {
            if (body.remaining() < LARGE_WRITE_BYTES) return 0;
            if (admitsCuts(body.remaining() / Long.BYTES)) return body.remaining() / Long.BYTES;
        }
        long cuts = CutEstimate.of(requestsOf(body, WriteMessage.HEAD_BYTES), state.heap);
        return cuts < FLOOD_CUTS ? 0 : cuts;
    }

    private boolean admitsCuts(long cuts) {
        return collector.admitsCuts(cuts, state.locks.wideCuts());
    }

    private boolean isAheadOfMarks(ClientConnection client) {
        return client.floodedInCycle == state.collector.cycle() && !admitsCuts(ObjectLayout.MAX_REFS);
    }

    private boolean propose(long id, ClientConnection client, Reader body) {
        if (client.writesWaiting == MessageType.MAX_WRITES_IN_FLIGHT) return false;
        if (loggedMap != routes.map()) logPeers(routes.map());
        // As the directory tells tokens apart. The link is the one that this frame came on.
        int token = client.link.token().hashCode();
        boolean hasToken = token != Pins.NO_TOKEN;
        Writer record = log.beginRecord(
                hasToken ? RecordKind.WRITE_WITH_TOKEN : RecordKind.WRITE,
                (hasToken ? 12 : 8) + body.remaining(),
                priority(client.writesWaiting, body));
        if (record == null) return false;
        record.i64(id);
        if (hasToken) record.i32(token);
        int wholeEnd = record.length() + body.remaining();
        record.raw(body.array(), peekAt(body).skip(WriteMessage.HEAD_BYTES), WriteMessage.HEAD_BYTES);
        interpreter.likelyLosers().copy(peek, record);
        client.unloggedBytes += wholeEnd - record.length();
        log.endRecord();
        client.writesWaiting++;
        long nowNs = loop.nanoTime();
        log.timeFrame(nowNs);
        writeCredit.countInside(1, nowNs);
        turns.proposed(id, requestsOf(body, WriteMessage.HEAD_BYTES));
        return true;
    }

    /** T4: ahead of a write, which may be a migration to a shard that has just opened. */
    private void logPeers(ClusterMap map) {
        byte[] news = state.peers.newsIn(map);
        if (news.length > 0 && !log.add(RecordKind.PEERS, Reader.of(news), Priority.SMALL)) return;
        loggedMap = map;
    }

    /** Null if there is no room for another program. Whatever is kept for each program is bounded by this. */
    private @Nullable ClientConnection admit(long id, Link from) {
        ClientConnection client = clients.get(id);
        if (client != null) return client;
        int most = SessionId.loop(id) == 0 ? MAX_SESSIONS : MAX_SESSIONS / 2;
        boolean isCrowded = clients.size() >= Math.min(most, 2 * clientsAfterTidying + 16);
        if (isCrowded && fencedAtTidying != state.collector.fencedCount()) forgetExpiredClients();
        // Sessions outlast the term, so they are counted too.
        boolean hasSessionRoom = state.sessions.count() < most || state.sessions.get(id) != null;
        if (clients.size() >= most || !hasSessionRoom) return null;
        client = new ClientConnection(id, from);
        clients.put(id, client);
        return client;
    }

    private void forgetExpiredClients() {
        for (long id : List.copyOf(clients.keySet()))
            if (state.collector.isFenced(SessionId.program(id))) clients.remove(id);
        clientsAfterTidying = clients.size();
        fencedAtTidying = state.collector.fencedCount();
    }

    /** One of the program's WRITE frames is about to be applied. Returns where its reply should go. */
    @Nullable
    Consumer<Writer> applying(long id) {
        runningSession = id;
        ClientConnection client = clients.get(id);
        if (client == null) return null;
        client.writesWaiting--;
        applyingSinceNs = loop.nanoTime();
        writeCredit.countInside(-1, applyingSinceNs);
        return client;
    }

    /** That frame waits again, for the rest of its requests. */
    void stoppedApplying(long id) {
        ClientConnection client = clients.get(id);
        if (client == null) return;
        long nowNs = loop.nanoTime();
        client.writesWaiting++;
        writeCredit.countInside(1, nowNs);
        appliedForNs += nowNs - applyingSinceNs;
    }

    ClientRootSet clientRoots(long id) {
        return collector.clientRoots(id);
    }

    /** A frame of so many requests and bytes has been applied, and has added so many references to the remote SATB queue, or prepared to. */
    void wrote(long id, int count, int bytes, long remoteCuts) {
        requests += count;
        collector.noteChange();
        ClientConnection client = clients.get(id);
        if (client == null) return;
        writeCredit.answered(client.writeShare, bytes + client.unloggedBytes, count, applyingSinceNs);
        client.unloggedBytes = 0;
        if (remoteCuts >= FLOOD_CUTS) client.floodedInCycle = state.collector.cycle();
    }

    private void mark(long id, Link from, MarkMessage mark) {
        if (!log.admitsWaiter(Priority.SYSTEM)) return;
        referrers.reported(SessionId.program(id), mark.cycle(), mark.refs());
        var ack = new MarkAckMessage(mark.cycle(), mark.token());
        collector.receiveMarks(
                mark.cycle(), mark.refs(), mark.refs().length, 0, () -> from.send(ack.frame(out, shard)));
    }

    private void gather(long id, Link from, GatherMessage marks) {
        if (!log.admitsWaiter(Priority.SYSTEM)) return;
        var ack = new MarkAckMessage(marks.cycle(), marks.token());
        // U1: a member of the earlier release could not apply the record.
        boolean isTaken = state.protocol >= BarriersMessage.SINCE_PROTOCOL
                && collector.gatherer.take(marks, () -> from.send(ack.frame(out, shard)));
        if (isTaken) referrers.reported(SessionId.program(id), marks.cycle(), marks.refs());
        else from.send(new GatherDeclinedMessage(marks.cycle()).frame(out, shard));
    }

    private void updateRoots(long id, Link from, RootUpdateMessage update) {
        if (!log.admitsTask(Priority.SMALL)) return;
        long sequence = update.sequence();
        forgetLargeReplies(id, update.resolved());
        collector.noteChange();
        // L2. Were a deposed leader to acknowledge an export, the real one would never hear of it.
        if (collector.clientRoots(id).update(update))
            log.confirm(() -> from.send(new RootUpdateAckMessage(sequence).frame(out, shard)));
    }

    private void forgetLargeReplies(long id, long resolved) {
        ClientSession session = state.sessions.get(id);
        if (session == null || session.replies.bytesThrough(resolved) < WORTH_FORGETTING_BYTES) return;
        Writer record = log.beginRecord(RecordKind.RESOLVED, 16, Priority.SMALL);
        if (record == null) return;
        record.i64(id).i64(resolved);
        log.endRecord();
    }

    void endTurn() {
        reads.flush();
        watches.endTurn();
    }

    boolean sampleBacklog(long nowNs) {
        return backlog.isFallingBehind(
                requests, Math.max(readCredit.backlogNs(nowNs), writeCredit.backlogNs(nowNs)), nowNs);
    }

    /** Whether reads or waits are left over for the next turn. */
    boolean isBehind() {
        return reads.isBehind() || watches.isBehind();
    }

    void close() {
        readAccount.giveBackAll();
        watches.close();
        interpreter.results().listenForLocks(null);
        state.participant.listen(null);
        lockWaiters.close();
    }
}
