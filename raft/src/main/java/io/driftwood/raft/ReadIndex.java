package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.message.ReadIndexMessage;
import io.driftwood.wire.RoundTrip;
import java.util.ArrayDeque;
import java.util.List;

/**
 * ReadIndex (thesis 6.4; rule R2). Holds each read until a majority has confirmed, after the read arrived, that this member
 * still leads. Unlike the thesis, it uses a message of its own, so that no read waits for a disk. And it needs no index,
 * since a leader applies entries as it commits them, and answers no write before that.
 *
 * <p>Reads are numbered, and a request carries the number of the latest. A voter that answers it had joined no later term
 * when the request arrived, which was after those reads did. Once a majority has, no other leader can have been elected
 * before them.
 */
final class ReadIndex {
    private static final int MAX_REQUESTS_IN_FLIGHT = 4;

    private final MemberContext member;
    private final RaftContext context;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ReadIndexMessage request = new ReadIndexMessage();
    private long lastSequence;
    private long waitingSinceNs;
    private int retries;
    private long sentNs;
    private long timedSequence;
    private long timedNs;
    private final RoundTrip roundTrip = RoundTrip.toMember();

    ReadIndex(MemberContext member) {
        this.member = member;
        context = member.context();
    }

    void add(Runnable task) {
        if (tasks.isEmpty()) waitingSinceNs = context.nowNs();
        tasks.addLast(task);
        lastSequence++;
    }

    /** Whether the eager followers have been too slow, and all are being asked. */
    boolean isLate() {
        return retries > 0;
    }

    /**
     * How long a request or an entry waits after the last, while that is unanswered. The slower the network, the nearer
     * this is to one for each round trip. An answer ends the wait, so it needs no timer (journal/scale.md).
     */
    long spacingNs() {
        return roundTrip.excessNs();
    }

    boolean isNear() {
        return !roundTrip.isFar();
    }

    /** Asks the eager voters, in the same packets as their appends; and all the voters if those are slow. */
    void sendRequests(List<Progress> followers, long hedgeNs) {
        if (tasks.isEmpty()) return;
        long patienceNs =
                Math.min(hedgeNs << Math.min(retries, 16), context.settings().heartbeatNs());
        boolean late = context.clock().reached(waitingSinceNs + patienceNs);
        if (late) {
            retries++;
            waitingSinceNs = context.nowNs();
            context.clock().reached(waitingSinceNs + patienceNs);
        }
        int window = context.nowNs() - sentNs >= spacingNs() ? MAX_REQUESTS_IN_FLIGHT : 1;
        for (int i = 0; i < followers.size(); i++) {
            Progress progress = followers.get(i);
            boolean usual = (progress.eager || isNear())
                    && progress.readsAsked < lastSequence
                    && progress.readRequestsInFlight < window;
            if (!progress.isVoter() || progress.readsConfirmed == lastSequence || !(late || usual)) continue;
            member.sender().send(progress.to(), request.set(lastSequence));
            progress.readsAsked = lastSequence;
            progress.readRequestsInFlight++;
            sentNs = context.nowNs();
            if (timedSequence != 0) continue;
            timedSequence = lastSequence;
            timedNs = sentNs;
        }
    }

    void answered(Progress progress, long sequence) {
        if (sequence > progress.readsAsked) return;
        progress.readsConfirmed = Math.max(progress.readsConfirmed, sequence);
        progress.readRequestsInFlight =
                progress.readsConfirmed == progress.readsAsked ? 0 : Math.max(0, progress.readRequestsInFlight - 1);
        if (timedSequence == 0 || sequence < timedSequence) return;
        timedSequence = 0;
        roundTrip.add(context.nowNs() - timedNs, 4 * roundTrip.usualNs() + roundTrip.nearNs());
    }

    /** Runs the tasks that this leader and enough others have confirmed. */
    void run(List<Progress> followers, int majority) {
        long confirmed = 0;
        for (int i = 0; i < followers.size(); i++) {
            long sequence = followers.get(i).readsConfirmed;
            int votes = 1;
            for (int j = 0; j < followers.size(); j++)
                if (followers.get(j).isVoter() && followers.get(j).readsConfirmed >= sequence) votes++;
            if (votes >= majority) confirmed = Math.max(confirmed, sequence);
        }
        check(confirmed <= lastSequence, "R2: no read is confirmed before it arrives");
        if (lastSequence - tasks.size() >= confirmed) return;
        waitingSinceNs = context.nowNs();
        retries = 0;
        while (lastSequence - tasks.size() < confirmed) tasks.removeFirst().run();
    }
}
