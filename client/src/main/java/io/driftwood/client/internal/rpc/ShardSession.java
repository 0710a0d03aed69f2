package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocator;
import io.driftwood.client.internal.routing.LeaderLocators;
import io.driftwood.platform.Link;
import io.driftwood.wire.Bottleneck;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.HintsMessage;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProvisionalReplyMessage;
import io.driftwood.wire.message.RedirectMessage;
import io.driftwood.wire.message.ReplyHeader;
import io.driftwood.wire.message.ReplyMessage;
import io.driftwood.wire.message.RequestList;
import io.driftwood.wire.message.TermCheckReplyMessage;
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
    private static final int MAX_LINK_BYTES = 2 << 20;
    private static final long SLOW_NS = 20 * MS;
    private static final int PACED_FRAMES = 8;
    private static final int PACED_TURNS = 16;
    private static final long STALL_NS = 500 * MS;
    private static final long GIVE_AWAY_NS = 600 * MS;

    public final int shard;
    public final LeaderLocator locator;
    final SessionQueues queues;

    /** Kept by {@link ShardSessions}. */
    boolean ready;

    boolean watched;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final ShardSessions sessions;
    public final ClientReadQuorum readQuorum;
    private final FenceNotice fence;
    private final Lane reads;
    private final Lane writes;
    private final LossDetector losses;
    private final HintSearch hints;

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
    private long writesNumbered;
    private long term;

    private long nextDeadlineNs;
    private int requestsPerFrame = Lane.FRAME_REQUESTS;
    private int redirects;

    /** Only so that the compiler keeps the reads. */
    int prefetched;

    private boolean gaveAway;

    ShardSession(ProgramLoop loop, MessageEncoder encoder, ShardSessions sessions, LeaderLocators locators, int shard) {
        this.loop = loop;
        this.encoder = encoder;
        this.sessions = sessions;
        this.shard = shard;
        queues = new SessionQueues(loop, sessions, shard);
        reads = queues.reads;
        writes = queues.writes;
        locator = locators.open(shard, this);
        losses = new LossDetector(loop, locator);
        hints = new HintSearch(loop, encoder, shard, locator, List.of(reads, writes), frames);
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
        CallFailure unready = sessions.whyUnready.get();
        if (unready != null) return unready;
        CallFailure refusal = queues.refusal(request, parked);
        if (refusal != null) {
            sessions.shedder.overflowed(loop.now());
            return refusal;
        }
        if (!hasRequests() || request.deadlineNs - nextDeadlineNs < 0) nextDeadlineNs = request.deadlineNs;
        if (request.endsLocks()) sessions.inFlight.heldLocks();
        queues.add(request);
        wake();
        sessions.checkDeadlinesAt(request.deadlineNs);
        return null;
    }

    /** Takes a write out of the queue, and says whether it was there. */
    boolean withdraw(Request write) {
        return writes.withdraw(write);
    }

    /** Every frame up to this one has been answered or given up. */
    public long resolved() {
        return frames.isEmpty() ? lastNumber : frames.get(0).number - 1;
    }

    public List<RequestFrame> frames() {
        return frames;
    }

    public boolean hasUnansweredWrites() {
        return writes.frames() > 0;
    }

    public boolean hasQueuedWrites() {
        return !writes.ready.isEmpty();
    }

    int outstanding() {
        return reads.outstanding() + writes.outstanding() + parked;
    }

    private boolean hasRequests() {
        return queues.size() > 0 || !frames.isEmpty();
    }

    /** At the end of a turn. */
    void flush(int mostNewWork) {
        if (locator.isSilent()) return;
        Link leader = locator.leader();
        if (leader == null) {
            locator.doubt();
            return;
        }
        if (queues.release(mostNewWork)) {
            sessions.hasWorkLeft = true;
            loop.after(0, this::wake);
        }
        for (SessionListener listener : listeners) listener.flush(leader);
        if (fence.isOwed() && queues.size() > 0) fence.send(leader);
        if (fence.isOwed() || isPaced()) return;
        long before = lastNumber;
        while (reads.canSend(reads.older()) && hasRoom(leader)) send(pack(reads, reads.older()), leader);
        // R6: once a write has gone, it can no longer be refused. So it waits for a connection.
        if (writes.queued() > 0 && !leader.isConnected()) {
            locator.check();
        } else {
            while (canWrite(writes.apart, leader)) send(pack(writes, writes.apart), leader);
            while (canWrite(writes.ready, leader)) send(pack(writes, writes.ready), leader);
        }
        if (lastNumber != before) for (SessionListener listener : listeners) listener.framesSent(leader);
    }

    /**
     * On a slow way, small frames would use up the numbers early in a round trip, and all else would wait for its end. So,
     * as in TCP's pacing, frames are spread over it. An answer or a tick brings the next turn.
     */
    private boolean isPaced() {
        if (frames.size() < PACED_FRAMES) return false;
        long roundTripNs = laneOf(frames.get(0)).roundTripNs();
        return roundTripNs >= SLOW_NS
                && loop.now() - frames.get(frames.size() - 1).firstSentNs
                        < Math.min(roundTripNs, STALL_NS) / PACED_TURNS;
    }

    private static boolean hasRoom(Link leader) {
        return leader.queuedBytes() < MAX_LINK_BYTES;
    }

    /**
     * M2. The shard keeps a write's results until every frame up to it is resolved, so writes must not run far ahead of a lost frame.
     * Reads neither count nor wait, or a stalled disk would soon stop them too (journal/bugs/reads-behind-a-write.md).
     */
    private boolean canWrite(ArrayDeque<Request> queue, Link leader) {
        long unresolved = frames.isEmpty() ? 0 : writesNumbered - frames.get(0).writesBefore;
        return writes.canSend(queue) && unresolved < MessageType.MAX_WRITES_IN_FLIGHT && hasRoom(leader);
    }

    private RequestFrame pack(Lane lane, ArrayDeque<Request> queue) {
        RequestFrame frame = lane.pack(queue, ++lastNumber, lastWrite, requestsPerFrame, loop.now());
        frames.add(frame);
        sessions.inFlight.sent(frame);
        frame.writesBefore = writesNumbered;
        if (frame.writes) {
            lastWrite = frame.number;
            writesNumbered++;
        }
        return frame;
    }

    private void send(RequestFrame frame, Link to) {
        MessageBody head = frame.writes
                ? sessions.write.set(frame.number, resolved(), frame.previous)
                : sessions.read.set(frame.number, resolved()).as(readType(frame, to));
        Writer out = encoder.frame(shard, laneOf(frame).demand(), head);
        frame.writeRequests(out);
        to.send(out);
        frame.sentTo = to;
        frame.sentAfter = lastNumber;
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
        to.send(encoder.frame(shard, sessions.read.set(++lastNumber, resolved)));
    }

    /** Sends again what this leader has not been sent, or has not answered in a long time. */
    private void resend() {
        Link leader = locator.leader();
        if (leader == null) return;
        boolean gap = false;
        for (RequestFrame frame : frames) {
            if (frame.earlyReply != null) continue;
            boolean lost = frame.sentTo != leader
                    || losses.isOverdue(frame, laneOf(frame)) && losses.isMissing(frame) && hasRoom(leader);
            if (!lost && frame.provisional != null && readQuorum.mustAskLeader(frame))
                readQuorum.askLeader(leader, ++lastNumber, resolved());
            // A shard drops a WRITE that comes before the one that it follows.
            if (lost || gap && frame.writes) send(frame, leader);
            else if (losses.takePing(frame, laneOf(frame))) ping(leader);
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
            frame.answeredBy = new ShardTerm(shard, header.term());
            measure(frame, header, in);
            // T2: writes are settled in the order that they ran, or a later take could hand over its message first.
            if (frame.writes && frame != firstWrite())
                frame.earlyReply = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
            else settle(frame, in);
            for (RequestFrame next = firstWrite(); next != null && next.earlyReply != null; next = firstWrite())
                settle(next, Reader.of(next.earlyReply));
        } else if (reply.number() <= lastNumber) {
            boolean confirms = readQuorum.leaderAnswered(reply.number(), header.term());
            losses.replied(reply.number(), in.hasMore() && !confirms, header);
            if (confirms) settleConfirmed();
            RequestFrame oldest = firstWrite();
            if (oldest != null && losses.isQueued(oldest)) writes.takesAtLeast(loop.now() - oldest.sentNs);
        }
        heard(from, header.term());
    }

    /** A new term has dropped whatever the last had not logged, even if the same node leads. */
    private void heard(Link from, long itsTerm) {
        boolean isNew = term != 0 && itsTerm > term;
        term = Math.max(term, itsTerm);
        if (isNew) for (RequestFrame frame : frames) if (losses.isMissing(frame)) frame.sentTo = null;
        heard(from);
        if (isNew) resend();
    }

    public void repliedProvisionally(Link from, ReplyHeader header, ProvisionalReplyMessage reply, Reader in) {
        var claim = new ClientReadQuorum.Claim(header.term(), reply.quorumPeers());
        RequestFrame frame = find(reply.number());
        if (frame != null && !frame.writes) {
            checkReply(in, frame.requests.size());
            measure(frame, header, in);
            readQuorum.claimed(claim);
            if (readQuorum.accept(frame, claim)) settle(frame, in);
            else awaitQuorum(frame, new RequestFrame.Provisional(claim, Reader.of(in.rest())));
        }
        heard(from, header.term());
    }

    private void awaitQuorum(RequestFrame frame, RequestFrame.Provisional reply) {
        frame.provisional = reply;
        // X11: it left with no check, and a report has begun since. No answer is on its way, so there is nothing to
        // wait for.
        if (!readQuorum.hasAskedAbout(frame)) readQuorum.askTheRest(frame, lastNumber);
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
        settleConfirmed();
    }

    private void settleConfirmed() {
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

    private void measure(RequestFrame frame, ReplyHeader header, Reader outcomes) {
        frame.answeredNs = loop.now();
        laneOf(frame).answered(frame, header, outcomes.remaining(), loop.now());
        losses.replied(frame.number, frame.writes, header);
        if (frame.sendings != 1) return; // Karn's algorithm: the reply may be to any of the sendings.
        sessions.inFlight.measured(frame.size(), loop.now() - frame.sentNs);
        locator.measured(loop.now() - frame.sentNs, header.bottleneck() != Bottleneck.NONE);
    }

    private Lane laneOf(RequestFrame frame) {
        return frame.writes ? writes : reads;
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

    /** The requests themselves come first, since each tells where the rest of its objects are. */
    private void prefetch(List<Request> requests) {
        for (int i = 0; i < requests.size(); i++) prefetched += requests.get(i).retries;
        for (int i = 0; i < requests.size(); i++) prefetched += requests.get(i).prefetch();
    }

    private void settle(RequestFrame frame, Reader in) {
        remove(frame);
        for (SessionListener listener : listeners) listener.beginReply(frame);
        prefetch(frame.requests);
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
        requestsPerFrame = crowded ? served : Math.min(Lane.FRAME_REQUESTS, requestsPerFrame + served);
        for (SessionListener listener : listeners) listener.resolved(frame);
    }

    private void remove(RequestFrame frame) {
        Invariants.check(frames.remove(frame), "R5: a frame is resolved once");
        sessions.shedder.resolved(frame.size());
        sessions.inFlight.resolved(frame.requests.size());
        laneOf(frame).resolved(frame);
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
        if (queues.size() > 0 || anyListener(SessionListener::hasWork)) sessions.flushSoon(this);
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
        noteStalls();
        if (!locator.isSilent()) {
            resend();
            if (queues.size() > 0) sessions.flushSoon(this);
        } else if (!gaveAway && locator.silentNs() > GIVE_AWAY_NS) {
            gaveAway = true;
            for (Request request : queues.take(Request::canGoAnywhere))
                sessions.handler().dispatch(request);
        }
        if (gaveAway) hints.askIfDue(this::giveUp, sessions.handler());
        checkDeadlines();
        return hasRequests() || anyListener(SessionListener::hasWork) || locator.needsWatching();
    }

    public void hinted(HintsMessage answer) {
        hints.answered(answer, this::giveUp, sessions.handler());
    }

    /** Q3 does not apply: a read leaves nothing at a shard, so giving one up is as if it had never been sent. */
    private void giveUp(RequestFrame read) {
        remove(read);
        for (SessionListener listener : listeners) listener.resolved(read);
    }

    private void noteStalls() {
        boolean isStopped = fence.isStuck(loop.now() - STALL_NS) || locator.silentNs() > STALL_NS;
        RequestFrame oldest = frames.isEmpty() ? null : frames.get(0);
        if (oldest != null) {
            long quietNs = Math.min(
                    loop.now() - oldest.firstSentNs, loop.now() - laneOf(oldest).answeredNs());
            isStopped |= quietNs > STALL_NS + 2 * laneOf(oldest).roundTripNs();
        }
        if (!isStopped) return;
        reads.stalled(loop.now());
        writes.stalled(loop.now());
    }

    void checkDeadlines() {
        if (loop.now() - nextDeadlineNs >= 0 && hasRequests()) enforceDeadlines();
        if (hasRequests()) sessions.checkDeadlinesAt(nextDeadlineNs);
    }

    private boolean anyListener(Predicate<SessionListener> test) {
        for (SessionListener listener : listeners) if (test.test(listener)) return true;
        return false;
    }

    /** R6: reads and unsent writes are refused; sent writes are unknown, and stay. */
    private void enforceDeadlines() {
        long nowNs = loop.now();
        nextDeadlineNs = nowNs + 1000 * MS;
        List<Request> refused = queues.take(this::isLate);
        for (RequestFrame frame : List.copyOf(frames)) {
            boolean wanted = frame.writes;
            for (Request request : frame.requests) {
                if (request.ended || request.overdue) continue;
                if (!isLate(request)) {
                    wanted = true;
                } else if (frame.writes) {
                    request.overdue = true;
                    request.onOverdue(whyLate(request));
                } else {
                    refused.add(request);
                }
            }
            if (!wanted) giveUp(frame);
        }
        for (Request request : refused) sessions.handler().fail(request, CallFailure.refused(whyLate(request)));
        // A long queue is gone through less often.
        long soonestNs = nowNs + 1000L * queues.size();
        if (nextDeadlineNs - soonestNs < 0) nextDeadlineNs = soonestNs;
    }

    private String whyLate(Request request) {
        return whyUnanswered(request.deadlineNs - request.startNs);
    }

    /** For a call that has had so long. */
    public String whyUnanswered(long hadNs) {
        return sessions.whyUnanswered(shard, locator.isSilent(), hadNs);
    }

    /** Also notes the earliest deadline that has not passed. */
    private boolean isLate(Request request) {
        if (loop.now() - request.deadlineNs >= 0) return true;
        if (request.deadlineNs - nextDeadlineNs < 0) nextDeadlineNs = request.deadlineNs;
        return false;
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
