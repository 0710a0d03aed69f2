package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocator;
import io.driftwood.client.internal.routing.LeaderLocators;
import io.driftwood.platform.Link;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.Limit;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProvisionalReplyMessage;
import io.driftwood.wire.message.ReadMessage;
import io.driftwood.wire.message.RedirectMessage;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ReplyMessage;
import io.driftwood.wire.message.RequestList;
import io.driftwood.wire.message.TermCheckReplyMessage;
import io.driftwood.wire.message.WriteMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The program's traffic with one shard: a client session (Raft thesis 6.3; rule R5), with a sliding window of numbered
 * frames and a cumulative acknowledgement. Sessions share nothing that can fill up, so a stuck shard delays no other.
 *
 * <p>Requests queue here until the turn ends, and then leave together in one frame of each kind: READ, IMMUTABLE_READ and
 * WRITE.
 */
public final class ShardSession implements LeaderLocator.Pinger {
    private static final int FRAME_BYTES = 64 << 10;
    private static final int FRAME_REQUESTS = FrameWindow.FRAME_REQUESTS;
    private static final int READ_WINDOW = 24;
    private static final int WRITE_WINDOW = 32;
    private static final int MAX_QUEUED = Limit.QUEUED_REQUESTS.max();
    private static final long MAX_QUEUED_BYTES = Limit.QUEUED_REQUEST_BYTES.max();
    private static final int MAX_LINK_BYTES = 2 << 20;
    private static final long SLOW_WRITE_NS = 50 * MS;
    private static final int PACED_WRITES = 8;
    private static final int PACED_TURNS = 16;
    private static final long STALL_NS = 500 * MS;
    private static final long GIVE_AWAY_NS = 600 * MS;

    public final int shard;
    public final LeaderLocator locator;

    /** Kept by {@link ShardSessions}. */
    boolean ready;

    boolean watched;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final ShardSessions sessions;
    public final ClientReadQuorum readQuorum;
    private final FenceNotice fence;
    private final ReadMessage read = new ReadMessage();
    private final WriteMessage write = new WriteMessage();
    private final ArrayDeque<Request> reads = new ArrayDeque<>();
    private final ArrayDeque<Request> immutableReads = new ArrayDeque<>();
    private final ArrayDeque<Request> writes = new ArrayDeque<>();
    private final AdmissionQueue admission;
    private final CallFailure overloaded;
    private long queuedBytes;
    private final FrameWindow readWindow = new FrameWindow(READ_WINDOW);
    private final FrameWindow writeWindow = new FrameWindow(WRITE_WINDOW);

    private final AnswerProgress readProgress;
    private final AnswerProgress writeProgress;

    /** Requests that wait elsewhere to be tried again, and count against this session's bound. */
    int parked;

    /** In the order of their numbers. */
    private final List<RequestFrame> frames = new ArrayList<>();

    /** The frame for which {@link #hedge} is due, or 0. */
    private long awaitingQuorum;

    private final Runnable hedge = this::hedge;

    private SessionListener[] listeners = {};
    private long lastNumber;
    private long lastWrite;
    private long nextDeadlineNs;
    private int requestsPerFrame = FRAME_REQUESTS;
    private int redirects;
    private boolean gaveAway;

    ShardSession(ProgramLoop loop, MessageEncoder encoder, ShardSessions sessions, LeaderLocators locators, int shard) {
        this.loop = loop;
        this.encoder = encoder;
        this.sessions = sessions;
        this.shard = shard;
        admission = new AdmissionQueue(sessions.backlog, loop.now());
        readProgress = new AnswerProgress(loop.now());
        writeProgress = new AnswerProgress(loop.now());
        overloaded = new CallFailure(
                CallFailure.Kind.OVERLOADED,
                "more is being asked of shard " + shard + " than it and this program can do in time");
        locator = locators.open(shard, this);
        readQuorum = new ClientReadQuorum(loop, encoder, shard, locator, sessions::isSendingTo);
        fence = new FenceNotice(loop, encoder, sessions, shard, locator);
        addListener(fence);
    }

    void addListener(SessionListener listener) {
        listeners = Arrays.copyOf(listeners, listeners.length + 1);
        listeners[listeners.length - 1] = listener;
    }

    /** There is something to send at the end of this turn, and to look after until it is answered. */
    public void wake() {
        sessions.flushSoon(this);
        sessions.watch(this);
    }

    @Override
    public void tickSoon() {
        sessions.watch(this);
    }

    /** Returns what keeps the request out, or null if it is queued. */
    @Nullable
    CallFailure offer(Request request) {
        if (queued() + parked >= MAX_QUEUED) return refusal(Limit.QUEUED_REQUESTS);
        if (queuedBytes > MAX_QUEUED_BYTES) return refusal(Limit.QUEUED_REQUEST_BYTES);
        if (admission.refuses(request, loop.now())) return overloaded;
        if (!hasRequests() || request.deadlineNs - nextDeadlineNs < 0) nextDeadlineNs = request.deadlineNs;
        boolean waits = request.isNewWork && !admission.letsPass(underWay());
        (waits ? admission.waiting : queueFor(request)).add(request);
        queuedBytes += request.ops.length();
        request.queuedNs = loop.now();
        request.admittedNs = loop.now();
        wake();
        return null;
    }

    /** Takes a write out of the queue, and says whether it was there. */
    boolean withdraw(Request write) {
        if (!writes.removeLastOccurrence(write)) return false;
        queuedBytes -= write.ops.length();
        return true;
    }

    private CallFailure refusal(Limit limit) {
        return CallFailure.refused("shard " + shard + ": " + limit.reached());
    }

    private ArrayDeque<Request> queueFor(Request request) {
        return request.writes ? writes : request.expectsImmutable ? immutableReads : reads;
    }

    /** Every frame up to this one has been answered or given up. */
    public long resolved() {
        return frames.isEmpty() ? lastNumber : frames.get(0).number - 1;
    }

    public List<RequestFrame> frames() {
        return frames;
    }

    public boolean hasUnansweredWrites() {
        return writeWindow.frames() > 0;
    }

    public boolean hasQueuedWrites() {
        return !writes.isEmpty();
    }

    private int queued() {
        return reads.size() + immutableReads.size() + writes.size() + admission.waiting.size();
    }

    private int underWay() {
        return queued() - admission.waiting.size() + readWindow.requests() + writeWindow.requests();
    }

    private boolean hasRequests() {
        return queued() > 0 || !frames.isEmpty();
    }

    /** At the end of a turn. */
    void flush(int mostNewWork) {
        if (locator.isSilent()) return;
        Link leader = locator.leader();
        if (leader == null) {
            locator.doubt();
            return;
        }
        releaseNewWork(mostNewWork);
        for (SessionListener listener : listeners) listener.flush(leader);
        if (fence.isOwed() && queued() > 0) fence.send(leader);
        if (fence.isOwed() || isPaced()) return;
        long before = lastNumber;
        while ((!reads.isEmpty() || !immutableReads.isEmpty()) && hasRoomToRead(leader)) {
            // Both kinds leave together, and so in one packet.
            if (!reads.isEmpty()) send(pack(reads, false), leader);
            if (!immutableReads.isEmpty() && hasRoom(leader)) send(pack(immutableReads, false), leader);
        }
        // R6: once a write has gone, it can no longer be refused. So it waits for a connection.
        if (!writes.isEmpty() && !leader.isConnected()) locator.check();
        else
            while (!writes.isEmpty() && writeWindow.hasRoomFor(writes.size()) && hasRoom(leader))
                send(pack(writes, true), leader);
        if (lastNumber != before) for (SessionListener listener : listeners) listener.framesSent(leader);
    }

    /**
     * Writes to a slow disk would use up the window early in their round trip, and then even reads would wait for its end. So,
     * as in TCP's pacing, frames are spread over it. An answer or a tick brings the next turn.
     */
    private boolean isPaced() {
        long writeNs = writeProgress.roundTripNs;
        if (writeNs < SLOW_WRITE_NS || writeNs < 8 * readProgress.roundTripNs || writeWindow.frames() < PACED_WRITES)
            return false;
        return loop.now() - frames.get(frames.size() - 1).firstSentNs < Math.min(writeNs, STALL_NS) / PACED_TURNS;
    }

    private void releaseNewWork(int share) {
        int most = admission.mostThisTurn(share);
        for (int left = most; left > 0; left--) {
            Request next = admission.release(underWay(), loop.now());
            if (next == null) return;
            queueFor(next).add(next);
        }
        if (most == share) loop.after(0, this::wake);
    }

    private boolean hasRoomToRead(Link leader) {
        return readWindow.hasRoomFor(reads.size() + immutableReads.size()) && hasRoom(leader);
    }

    /** The shard keeps results until they are resolved, so one lost frame must not let others run far ahead. */
    private boolean hasRoom(Link leader) {
        boolean tooFarAhead = !frames.isEmpty()
                && frames.get(frames.size() - 1).number - resolved() >= MessageType.MAX_WRITES_IN_FLIGHT - 1;
        return !tooFarAhead && leader.queuedBytes() < MAX_LINK_BYTES;
    }

    private RequestFrame pack(ArrayDeque<Request> queue, boolean writing) {
        int capacity = Math.min(queue.size(), FRAME_REQUESTS);
        RequestFrame frame = new RequestFrame(++lastNumber, writing, queue == immutableReads, lastWrite, capacity);
        frame.unsentNs = loop.now() - queue.element().admittedNs;
        int bytes = 0;
        do {
            Request request = queue.remove();
            Invariants.check(!request.sent, "R5: a request is in one unanswered frame at most");
            request.sent = true;
            if (request.isNewWork) frame.newWork++;
            request.isNewWork = false;
            frame.requests.add(request);
            bytes += request.ops.length();
        } while (!queue.isEmpty()
                && frame.requests.size() < requestsPerFrame
                && bytes + queue.element().ops.length() <= FRAME_BYTES);
        queuedBytes -= bytes;
        frames.add(frame);
        sessions.inFlight.sent(frame.requests.size());
        (writing ? writeWindow : readWindow).sent(frame);
        if (writing) lastWrite = frame.number;
        return frame;
    }

    private void send(RequestFrame frame, Link to) {
        MessageBody head = frame.writes
                ? write.set(frame.number, resolved(), frame.previous)
                : read.set(frame.number, resolved()).as(readType(frame, to));
        Writer out = encoder.frame(shard, head);
        for (int i = 0; i < frame.requests.size(); i++) RequestList.add(out, frame.requests.get(i).ops);
        to.send(out);
        frame.sentTo = to;
        frame.sentNs = loop.now();
        if (frame.sendings++ == 0) frame.firstSentNs = frame.sentNs;
        locator.expect();
    }

    private MessageType readType(RequestFrame frame, Link to) {
        if (frame.readsImmutable) return MessageType.IMMUTABLE_READ;
        boolean isProvisional = frame.sendings == 0 && readQuorum.askIfNeeded(frame, to);
        return isProvisional ? MessageType.PROVISIONAL_READ : MessageType.READ;
    }

    @Override
    public void ping(Link to) {
        long resolved = resolved();
        to.send(encoder.frame(shard, read.set(++lastNumber, resolved)));
    }

    /** Sends again what this leader has not been sent, or has not answered in a long time. */
    private void resend() {
        Link leader = locator.leader();
        if (leader == null) return;
        boolean gap = false;
        for (RequestFrame frame : frames) {
            if (frame.earlyReply != null) continue;
            boolean lost = frame.sentTo != leader
                    || leader.queuedBytes() < MAX_LINK_BYTES
                            && progressOf(frame).isLost(frame, locator);
            // No follower has confirmed the term, so the leader must have itself confirmed.
            lost |= frame.provisional != null && frame.sendings == 1 && readQuorum.isLate(frame.sentNs);
            // A shard drops a WRITE that comes before the one that it follows.
            if (lost || gap && frame.writes) send(frame, leader);
            gap |= lost && frame.writes;
        }
        for (SessionListener listener : listeners) listener.resend(leader);
    }

    /** @param in at the outcomes */
    public void replied(Link from, ReplyHeader header, ReplyMessage reply, Reader in) {
        RequestFrame frame = find(reply.number());
        // Otherwise it is a ping's answer, a repeat, or the late answer to a read that was given up.
        if (frame != null) {
            checkReply(in, frame.requests.size());
            measure(frame);
            frame.answeredBy = new ShardTerm(shard, header.term());
            // T2: writes are settled in the order that they ran, or a later take could hand over its message first.
            if (frame.writes && frame != firstWrite())
                frame.earlyReply = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
            else settle(frame, in);
            for (RequestFrame next = firstWrite(); next != null && next.earlyReply != null; next = firstWrite())
                settle(next, Reader.of(next.earlyReply));
        } else {
            admission.pingAnswered(reply.number(), loop.now());
        }
        heard(from);
    }

    public void repliedProvisionally(Link from, ReplyHeader header, ProvisionalReplyMessage reply, Reader in) {
        var claim = new ClientReadQuorum.Claim(header.term(), reply.quorumPeers());
        RequestFrame frame = find(reply.number());
        if (frame != null && !frame.writes) {
            checkReply(in, frame.requests.size());
            measure(frame);
            readQuorum.claimed(claim);
            if (readQuorum.accept(frame, claim)) settle(frame, in);
            else awaitQuorum(frame, new RequestFrame.Provisional(claim, Reader.of(in.rest())));
        }
        heard(from);
    }

    private void awaitQuorum(RequestFrame frame, RequestFrame.Provisional reply) {
        frame.provisional = reply;
        if (awaitingQuorum != 0 || locator.isFar()) return;
        awaitingQuorum = frame.number;
        loop.after(readQuorum.hedgeAfterNs(), hedge);
    }

    /** A follower that stands still for a few milliseconds need not hold up reads, while the other can answer. */
    private void hedge() {
        RequestFrame overdue = find(awaitingQuorum);
        awaitingQuorum = 0;
        if (overdue != null) {
            readQuorum.askTheRest(overdue, lastNumber);
            return;
        }
        for (RequestFrame frame : frames) if (frame.provisional != null) awaitQuorum(frame, frame.provisional);
    }

    public void termChecked(Link from, TermCheckReplyMessage reply) {
        readQuorum.answered(from, reply.number(), reply.incarnation(), reply.term());
        for (int i = 0; i < frames.size(); ) {
            RequestFrame frame = frames.get(i);
            if (frame.provisional == null || !readQuorum.confirm(frame.number, frame.provisional.claim())) {
                i++;
                continue;
            }
            settle(frame, frame.provisional.results());
            if (!locator.isSilent() && frame.sentTo != null) heard(frame.sentTo);
        }
    }

    private void measure(RequestFrame frame) {
        frame.answeredNs = loop.now();
        progressOf(frame).answered(frame, loop.now());
        if (frame.sendings != 1) return; // Karn's algorithm: the reply may be to any of the sendings.
        locator.measured(loop.now() - frame.sentNs);
    }

    private AnswerProgress progressOf(RequestFrame frame) {
        return frame.writes ? writeProgress : readProgress;
    }

    private @Nullable RequestFrame find(long number) {
        for (int i = 0; i < frames.size(); i++) if (frames.get(i).number == number) return frames.get(i);
        return null;
    }

    private @Nullable RequestFrame firstWrite() {
        for (int i = 0; i < frames.size(); i++) if (frames.get(i).writes) return frames.get(i);
        return null;
    }

    /** Before anything changes, so that a malformed reply is as if it had never come. */
    private void checkReply(Reader reply, int requests) {
        RequestList.checkOutcomes(sessions.result.wrap(reply.array(), reply.position(), reply.remaining()), requests);
    }

    private void settle(RequestFrame frame, Reader in) {
        remove(frame);
        admission.answered(frame, underWay(), hasUnansweredWrites(), loop.now());
        for (SessionListener listener : listeners) listener.beginReply(frame);
        int served = 0;
        for (int i = 0; i < frame.requests.size(); i++) {
            Request request = frame.requests.get(i);
            Reader result = sessions.result;
            Outcome outcome = RequestList.nextOutcome(in, result);
            if (outcome != Outcome.BUSY) served++;
            // A read that was refused at its deadline has let go, and its late answer gives the program nothing.
            if (request.ended) continue;
            request.answeredBy(frame.answeredBy, frame.isUnconfirmed);
            if (request.trace != null) request.trace.answered(shard, request.queuedNs, frame, outcome, loop.now());
            if (outcome == Outcome.BUSY && served > 0 && !result.hasMore())
                sessions.handler().crowdedOut(request, shard);
            else sessions.handler().settle(request, shard, outcome, result);
        }
        // Large objects fill a reply early, so send about as many requests at a time as fit.
        boolean crowded = served > 0 && served < frame.requests.size();
        requestsPerFrame = crowded ? served : Math.min(FRAME_REQUESTS, requestsPerFrame + served);
        for (SessionListener listener : listeners) listener.resolved(frame);
    }

    private void remove(RequestFrame frame) {
        Invariants.check(frames.remove(frame), "R5: a frame is resolved once");
        sessions.inFlight.resolved(frame.requests.size());
        (frame.writes ? writeWindow : readWindow).resolved(frame);
    }

    public void fenced(Link from) {
        fence.acknowledged();
        heard(from);
    }

    public void heard(Link from) {
        boolean wasSilent = locator.isSilent();
        locator.heard(from, !frames.isEmpty() || anyListener(SessionListener::awaitsAnswer));
        gaveAway = false;
        if (wasSilent) resend();
        if (queued() > 0 || anyListener(SessionListener::hasWork)) sessions.flushSoon(this);
        sessions.rollCall.answered(shard);
    }

    /** The leader has dropped all that it was sent, and would now take it. */
    void sendAgain(Link leader) {
        forget(link -> true);
        if (!locator.isSilent()) resend();
        heard(leader);
    }

    public void redirected(Link from, RedirectMessage redirect) {
        boolean wasLeader = from == locator.leader();
        if (wasLeader) forget(link -> link == from);
        // While leadership changes hands, two members can point at each other. Then wait for the search.
        if (locator.redirected(from, redirect) && ++redirects <= 3) {
            resend();
            Link next = locator.leader();
            if (next != null && frames.isEmpty() && locator.needsWatching()) ping(next);
        } else if (wasLeader) {
            locator.doubt();
        }
    }

    void disconnected(Set<Link> broken) {
        forget(broken::contains);
        if (broken.contains(locator.leader()) && (hasRequests() || locator.needsWatching())) locator.doubt();
    }

    /** N5: in order, since a shard drops a WRITE that has overtaken the one before it. */
    void rerouted(Set<Link> changed) {
        forget(changed::contains);
        if (!changed.contains(locator.leader())) return;
        if (locator.isSilent()) locator.searchNow();
        else resend();
    }

    private void forget(Predicate<Link> gone) {
        for (RequestFrame frame : frames) if (frame.sentTo != null && gone.test(frame.sentTo)) frame.sentTo = null;
        for (SessionListener listener : listeners) listener.forget(gone);
    }

    /** Every few milliseconds, for as long as it returns true. */
    boolean tick() {
        redirects = 0;
        locator.tick(hasRequests() || anyListener(SessionListener::hasWork));
        if (isStalled()) admission.stalled(loop.now());
        if (!locator.isSilent()) {
            resend();
            pingForAdmission();
            if (queued() > 0) sessions.flushSoon(this);
        } else if (!gaveAway && locator.silentNs() > GIVE_AWAY_NS) {
            gaveAway = true;
            for (Request request : takeQueued(Request::canGoAnywhere))
                sessions.handler().dispatch(request);
        }
        checkDeadlines();
        return hasRequests() || anyListener(SessionListener::hasWork) || locator.needsWatching();
    }

    private void pingForAdmission() {
        Link leader = locator.leader();
        if (leader == null || !admission.wantsPing(underWay())) return;
        ping(leader);
        admission.pinged(lastNumber, loop.now());
    }

    /** After a tick: see {@link AdmissionQueue#review}. */
    long reviewAdmission() {
        return admission.review(underWay(), loop.now());
    }

    private boolean isStalled() {
        if (fence.isStuck(loop.now() - STALL_NS)) return true;
        RequestFrame write = firstWrite();
        return locator.silentNs() > STALL_NS || write != null && writeProgress.isStuck(write, loop.now() - STALL_NS);
    }

    void checkDeadlines() {
        if (loop.now() - nextDeadlineNs >= 0 && hasRequests()) enforceDeadlines();
    }

    private boolean anyListener(Predicate<SessionListener> test) {
        for (SessionListener listener : listeners) if (test.test(listener)) return true;
        return false;
    }

    /** R6: reads and unsent writes are refused; sent writes are unknown, and stay. */
    private void enforceDeadlines() {
        long nowNs = loop.now();
        nextDeadlineNs = nowNs + 1000 * MS;
        List<Request> refused = takeQueued(this::isLate);
        for (RequestFrame frame : List.copyOf(frames)) {
            boolean wanted = frame.writes;
            for (Request request : frame.requests) {
                if (request.ended || request.overdue) continue;
                if (!isLate(request)) {
                    wanted = true;
                } else if (frame.writes) {
                    request.overdue = true;
                    request.onOverdue("shard " + shard + " has not answered a write in time; it may yet take effect");
                } else {
                    refused.add(request);
                }
            }
            if (wanted) continue;
            // Q3 does not apply: a read leaves nothing at a shard, so giving one up is as if it had never been sent.
            remove(frame);
            for (SessionListener listener : listeners) listener.resolved(frame);
        }
        CallFailure failure = CallFailure.refused(sessions.whyUnanswered(shard, locator.isSilent()));
        for (Request request : refused) sessions.handler().fail(request, failure);
        // A long queue is gone through less often.
        long soonestNs = nowNs + 1000L * queued();
        if (nextDeadlineNs - soonestNs < 0) nextDeadlineNs = soonestNs;
    }

    /** Also notes the earliest deadline that has not passed. */
    private boolean isLate(Request request) {
        if (loop.now() - request.deadlineNs >= 0) return true;
        if (request.deadlineNs - nextDeadlineNs < 0) nextDeadlineNs = request.deadlineNs;
        return false;
    }

    private List<Request> takeQueued(Predicate<Request> which) {
        List<Request> taken = new ArrayList<>();
        for (var queue : List.of(reads, immutableReads, writes, admission.waiting)) {
            for (int left = queue.size(); left > 0; left--) {
                Request request = queue.remove();
                (which.test(request) ? taken : queue).add(request);
            }
        }
        for (Request request : taken) queuedBytes -= request.ops.length();
        return taken;
    }

    /** For frames that expect no answer, and are repeated if they matter. */
    public @Nullable Link leaderUnlessSilent() {
        return locator.isSilent() ? null : locator.leader();
    }

    /** Sends such a message, unless the shard is silent. */
    public void sendUnlessSilent(MessageBody message) {
        Link leader = leaderUnlessSilent();
        if (leader != null) leader.send(encoder.frame(shard, message));
    }
}
