package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Message;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.ProvisionalReplyMessage;
import io.driftwood.wire.message.ReadMessage;
import io.driftwood.wire.message.RedirectMessage;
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
 * The program's traffic with one shard. Lanes share nothing that can fill up, so a stuck shard delays no other (R5).
 * Requests queue here until the turn ends, and then leave together in one READ and one WRITE frame.
 */
final class Lane {
    private static final int FRAME_BYTES = 64 << 10;
    private static final int FRAME_REQUESTS = 512;
    private static final int READ_WINDOW = 24;
    private static final int WRITE_WINDOW = 32;
    private static final int MAX_QUEUED = Limit.QUEUED_REQUESTS.max();
    private static final long MAX_QUEUED_BYTES = Limit.QUEUED_REQUEST_BYTES.max();
    private static final int MAX_LINK_BYTES = 2 << 20;
    private static final long GIVE_AWAY_NS = 600 * MS;

    /** Longer than a failover takes. */
    private static final long DETOUR_NS = 500 * MS;

    final int shard;
    final Contact contact;
    final Marks marks;
    final Loans loans;

    /** Kept by {@link Lanes}. */
    boolean ready;

    boolean watched;

    /** When it last refused for want of room. */
    long fullAtNs;

    /** Kept by {@link Pools}. */
    Pools.@Nullable Pool pool;

    private final Program program;
    private final Vouchers vouchers;
    private final ReadMessage read = new ReadMessage();
    private final WriteMessage write = new WriteMessage();
    private final ArrayDeque<Request> reads = new ArrayDeque<>();
    private final ArrayDeque<Request> writes = new ArrayDeque<>();
    private long queuedBytes;

    /** Requests that wait elsewhere to be tried again, and count against this lane's bound. */
    int parked;

    /** In the order of their numbers. */
    private final List<Frame> frames = new ArrayList<>();

    /** The frame for which {@link #hedge} is due, or 0. */
    private long awaitingVouch;

    private final Runnable hedge = this::hedge;

    private int writesInFlight;
    private long lastNumber;
    private long lastWrite;
    private long nextDeadlineNs;
    private int requestsPerFrame = FRAME_REQUESTS;
    private int redirects;
    private boolean gaveAway;

    Lane(Program program, int shard) {
        this.program = program;
        this.shard = shard;
        contact = new Contact(program, this);
        marks = new Marks(program, this);
        loans = new Loans(program, this);
        vouchers = new Vouchers(program, this);
        fullAtNs = program.now() - 3_600_000 * MS;
    }

    /** Returns the limit that keeps the request out, or null if it is queued. */
    @Nullable
    Limit offer(Request request) {
        if (queued() + parked >= MAX_QUEUED) return Limit.QUEUED_REQUESTS;
        if (queuedBytes > MAX_QUEUED_BYTES) return Limit.QUEUED_REQUEST_BYTES;
        if (!hasRequests() || request.deadlineNs - nextDeadlineNs < 0) nextDeadlineNs = request.deadlineNs;
        (request.writes ? writes : reads).add(request);
        queuedBytes += request.ops.length();
        program.lanes.flushSoon(this);
        program.lanes.watch(this);
        return null;
    }

    /** Every frame up to this one has been answered or given up. */
    long resolved() {
        return frames.isEmpty() ? lastNumber : frames.get(0).number - 1;
    }

    List<Frame> frames() {
        return frames;
    }

    boolean hasUnansweredWrites() {
        return writesInFlight > 0;
    }

    boolean hasQueuedWrites() {
        return !writes.isEmpty();
    }

    private int queued() {
        return reads.size() + writes.size();
    }

    private boolean hasRequests() {
        return queued() > 0 || !frames.isEmpty();
    }

    /** At the end of a turn. */
    void flush() {
        if (contact.isSilent()) return;
        Link leader = contact.leader();
        if (leader == null) {
            contact.doubt();
            return;
        }
        marks.flush(leader);
        long before = lastNumber;
        while (isDue(reads, false, before) && frames.size() - writesInFlight < READ_WINDOW && hasRoom(leader))
            send(pack(reads, false), leader);
        // R6: once a write has gone, it can no longer be refused. So it waits for a connection.
        if (!writes.isEmpty() && !leader.isConnected()) contact.check();
        else
            while (isDue(writes, true, before) && writesInFlight < WRITE_WINDOW && hasRoom(leader))
                send(pack(writes, true), leader);
        if (lastNumber != before) loans.ride(leader);
    }

    /**
     * Whether these should go now, or gather company until the last frame of their kind is answered or a while old. On a
     * congested network they wait for a frame of either kind, so that reads and writes leave in one packet.
     */
    private boolean isDue(ArrayDeque<Request> queue, boolean writing, long lastOfEarlierTurns) {
        if (queue.isEmpty()) return false;
        if (queue.size() >= requestsPerFrame || queuedBytes >= FRAME_BYTES) return true;
        boolean together = contact.isCongested();
        if (together && lastNumber != lastOfEarlierTurns) return true;
        for (int i = frames.size() - 1; i >= 0; i--)
            if (together || frames.get(i).writes == writing)
                return program.now() - frames.get(i).sentNs >= contact.spacingNs();
        return true;
    }

    /** The shard keeps results until they are resolved, so one lost frame must not let others run far ahead. */
    private boolean hasRoom(Link leader) {
        boolean tooFarAhead = !frames.isEmpty()
                && frames.get(frames.size() - 1).number - resolved() >= Message.MAX_WRITES_IN_FLIGHT - 1;
        return !tooFarAhead && leader.queuedBytes() < MAX_LINK_BYTES;
    }

    private Frame pack(ArrayDeque<Request> queue, boolean writing) {
        Frame frame = new Frame(++lastNumber, writing, lastWrite, Math.min(queue.size(), FRAME_REQUESTS));
        int bytes = 0;
        do {
            Request request = queue.remove();
            request.sent = true;
            frame.requests.add(request);
            bytes += request.ops.length();
        } while (!queue.isEmpty()
                && frame.requests.size() < requestsPerFrame
                && bytes + queue.element().ops.length() <= FRAME_BYTES);
        queuedBytes -= bytes;
        frames.add(frame);
        program.tempo.sent(frame.requests.size());
        if (writing) {
            writesInFlight++;
            lastWrite = frame.number;
        }
        return frame;
    }

    private void send(Frame frame, Link to) {
        boolean isProvisional = !frame.writes && frame.sendings == 0 && vouchers.ask(frame.number, to);
        MessageBody head = frame.writes
                ? write.set(frame.number, resolved(), frame.previous)
                : read.set(frame.number, resolved()).provisionalIf(isProvisional);
        Writer out = program.frame(shard, head);
        for (int i = 0; i < frame.requests.size(); i++) RequestList.add(out, frame.requests.get(i).ops);
        to.send(out);
        frame.sentTo = to;
        frame.sentNs = program.now();
        frame.sendings++;
        contact.expect();
    }

    void ping(Link to) {
        long resolved = resolved();
        to.send(program.frame(shard, read.set(++lastNumber, resolved)));
    }

    /** Sends again what this leader has not been sent, or has not answered in a long time. */
    private void resend() {
        Link leader = contact.leader();
        if (leader != null) resend(leader);
    }

    private void resend(Link leader) {
        boolean gap = false;
        for (Frame frame : frames) {
            if (frame.earlyReply != null) continue;
            boolean lost = frame.sentTo != leader
                    || leader.queuedBytes() < MAX_LINK_BYTES && contact.isLost(frame.sentNs, frame.sendings);
            // No follower has vouched, so the leader must have itself confirmed.
            lost |= frame.provisional != null && frame.sendings == 1 && vouchers.isLate(frame.sentNs);
            // A shard drops a WRITE that comes before the one that it follows.
            if (lost || gap && frame.writes) send(frame, leader);
            gap |= lost && frame.writes;
        }
        marks.resend(leader);
    }

    /** @param in at the outcomes */
    void replied(Link from, ReplyMessage reply, Reader in) {
        Frame frame = find(reply.number());
        // Otherwise it is a ping's answer, a repeat, or the late answer to a read that was given up.
        if (frame != null) {
            checkReply(in, frame.requests.size());
            measure(frame);
            // T2: writes are settled in the order that they ran, or a later take could hand over its message first.
            if (frame.writes && frame != firstWrite())
                frame.earlyReply = Arrays.copyOfRange(in.array(), in.position(), in.position() + in.remaining());
            else settle(frame, in);
            for (Frame next = firstWrite(); next != null && next.earlyReply != null; next = firstWrite())
                settle(next, Reader.of(next.earlyReply));
        }
        heard(from);
    }

    void repliedProvisionally(Link from, ProvisionalReplyMessage reply, Reader in) {
        var claim = new Vouchers.Claim(reply.term(), reply.quorumPeers());
        Frame frame = find(reply.number());
        if (frame != null && !frame.writes) {
            checkReply(in, frame.requests.size());
            measure(frame);
            vouchers.claimed(claim);
            if (vouchers.confirm(frame.number, claim)) settle(frame, in);
            else awaitVouch(frame, new Frame.Provisional(claim, Reader.of(in.rest())));
        }
        heard(from);
    }

    private void awaitVouch(Frame frame, Frame.Provisional reply) {
        frame.provisional = reply;
        if (awaitingVouch != 0 || contact.isFar()) return;
        awaitingVouch = frame.number;
        program.after(vouchers.hedgeAfterNs(), hedge);
    }

    /** A follower that stands still for a few milliseconds need not hold up reads, while the other can vouch. */
    private void hedge() {
        Frame overdue = find(awaitingVouch);
        awaitingVouch = 0;
        if (overdue != null) {
            vouchers.askTheRest(overdue, lastNumber);
            return;
        }
        for (Frame frame : frames) if (frame.provisional != null) awaitVouch(frame, frame.provisional);
    }

    void vouched(Link from, TermCheckReplyMessage reply) {
        vouchers.vouched(from, reply.number(), reply.incarnation(), reply.term());
        for (int i = 0; i < frames.size(); ) {
            Frame frame = frames.get(i);
            if (frame.provisional == null || !vouchers.confirm(frame.number, frame.provisional.claim())) {
                i++;
                continue;
            }
            settle(frame, frame.provisional.results());
            if (!contact.isSilent() && frame.sentTo != null) heard(frame.sentTo);
        }
    }

    private void measure(Frame frame) {
        if (frame.sendings == 1) contact.measured(program.now() - frame.sentNs);
    }

    private @Nullable Frame find(long number) {
        for (int i = 0; i < frames.size(); i++) if (frames.get(i).number == number) return frames.get(i);
        return null;
    }

    private @Nullable Frame firstWrite() {
        for (int i = 0; i < frames.size(); i++) if (frames.get(i).writes) return frames.get(i);
        return null;
    }

    /** Before anything changes, so that a malformed reply is as if it had never come. */
    private void checkReply(Reader reply, int requests) {
        RequestList.checkOutcomes(program.result.wrap(reply.array(), reply.position(), reply.remaining()), requests);
    }

    private void settle(Frame frame, Reader in) {
        remove(frame);
        loans.answered(frame.requests.size());
        program.report.beginReply(shard, frame);
        int served = 0;
        for (int i = 0; i < frame.requests.size(); i++) {
            Request request = frame.requests.get(i);
            Reader result = program.result;
            Outcome outcome = RequestList.nextOutcome(in, result);
            if (outcome != Outcome.BUSY) served++;
            // A read that was refused at its deadline has let go, and its late answer gives the program nothing.
            if (request.released) continue;
            if (outcome == Outcome.BUSY && served > 0 && !result.hasMore())
                program.dispatcher.crowdedOut(request, this);
            else program.dispatcher.settle(request, this, outcome, result);
        }
        // Large objects fill a reply early, so send about as many requests at a time as fit.
        boolean crowded = served > 0 && served < frame.requests.size();
        requestsPerFrame = crowded ? served : Math.min(FRAME_REQUESTS, requestsPerFrame + served);
        program.report.resolved(frame);
    }

    private void remove(Frame frame) {
        frames.remove(frame);
        program.tempo.resolved(frame.requests.size());
        if (frame.writes) writesInFlight--;
    }

    void heard(Link from) {
        if (from == program.detour) return; // The shard itself is as silent as before.
        boolean wasSilent = contact.isSilent();
        contact.heard(from, !frames.isEmpty() || marks.areInFlight());
        gaveAway = false;
        if (wasSilent) resend();
        if (queued() > 0 || !marks.isEmpty()) program.lanes.flushSoon(this);
    }

    void redirected(Link from, RedirectMessage redirect) {
        int leader = redirect.leader();
        if (leader != 0 && program.routes.toNode(leader) == null) program.atlas.refreshFrom(from);
        boolean wasLeader = from == contact.leader();
        if (wasLeader) forget(link -> link == from);
        // While leadership changes hands, two members can point at each other. Then wait for the search.
        if (program.routes.redirect(shard, redirect.term(), leader) && ++redirects <= 3) {
            resend();
            Link next = contact.leader();
            if (next != null && frames.isEmpty() && contact.needsWatching()) ping(next);
        } else if (wasLeader) {
            contact.doubt();
        }
    }

    void disconnected(Set<Link> broken) {
        forget(broken::contains);
        if (broken.contains(contact.leader()) && (hasRequests() || contact.needsWatching())) contact.doubt();
    }

    private void forget(Predicate<Link> gone) {
        for (Frame frame : frames) if (frame.sentTo != null && gone.test(frame.sentTo)) frame.sentTo = null;
        marks.forget(gone);
    }

    /** Every few milliseconds, for as long as it returns true. */
    boolean tick() {
        redirects = 0;
        contact.tick(hasRequests() || !marks.isEmpty());
        if (!contact.isSilent()) {
            resend();
            if (queued() > 0) program.lanes.flushSoon(this);
        } else if (!gaveAway && contact.silentNs() > GIVE_AWAY_NS) {
            gaveAway = true;
            for (Request request : takeQueued(Request::canGoAnywhere)) program.dispatcher.dispatch(request);
        }
        if (contact.silentNs() > DETOUR_NS && holdsUpReport() && program.detour.isFree()) {
            marks.flush(program.detour);
            resend(program.detour);
        }
        checkDeadlines();
        return hasRequests() || !marks.isEmpty() || contact.needsWatching();
    }

    void checkDeadlines() {
        if (program.now() - nextDeadlineNs >= 0 && hasRequests()) enforceDeadlines();
    }

    private boolean holdsUpReport() {
        return !marks.isEmpty() || frames.stream().anyMatch(frame -> frame.inReport);
    }

    /** R6: reads and unsent writes are refused; sent writes are unknown, and stay. */
    private void enforceDeadlines() {
        long nowNs = program.now();
        nextDeadlineNs = nowNs + 1000 * MS;
        List<Request> refused = takeQueued(this::isLate);
        for (Frame frame : List.copyOf(frames)) {
            boolean wanted = frame.writes;
            for (Request request : frame.requests) {
                if (request.released || request.overdue) continue;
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
            program.report.resolved(frame);
        }
        Failure failure =
                Failure.refused("shard " + shard + (contact.isSilent() ? " is out of reach" : " is too slow"));
        for (Request request : refused) program.dispatcher.fail(request, failure);
        // A long queue is gone through less often.
        long soonestNs = nowNs + 1000L * queued();
        if (nextDeadlineNs - soonestNs < 0) nextDeadlineNs = soonestNs;
    }

    /** Also notes the earliest deadline that has not passed. */
    private boolean isLate(Request request) {
        if (program.now() - request.deadlineNs >= 0) return true;
        if (request.deadlineNs - nextDeadlineNs < 0) nextDeadlineNs = request.deadlineNs;
        return false;
    }

    private List<Request> takeQueued(Predicate<Request> which) {
        List<Request> taken = new ArrayList<>();
        for (var queue : List.of(reads, writes)) {
            for (int left = queue.size(); left > 0; left--) {
                Request request = queue.remove();
                (which.test(request) ? taken : queue).add(request);
            }
        }
        for (Request request : taken) queuedBytes -= request.ops.length();
        return taken;
    }

    /** For frames that expect no answer, and are repeated if they matter. */
    @Nullable
    Link leaderUnlessSilent() {
        return contact.isSilent() ? null : contact.leader();
    }
}
