package io.driftwood.raft;

import io.driftwood.wire.RoundTrip;
import java.util.ArrayDeque;
import java.util.List;

/**
 * R2. Tasks are numbered, and a probe carries the number of the latest. A voter that answers it had joined no later term
 * when the probe arrived, which was after those tasks were asked for. Once a majority has, no other leader can have
 * been elected before they were.
 */
final class ReadIndex {
    private static final int PROBES_IN_FLIGHT = 4;

    private final Member member;
    private final RaftContext context;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long asked;
    private long waitingSinceNs;
    private int retries;
    private long probedNs;
    private long timedSequence;
    private long timedNs;
    private final RoundTrip roundTrip = RoundTrip.toMember();

    ReadIndex(Member member) {
        this.member = member;
        context = member.context();
    }

    void add(Runnable task) {
        if (tasks.isEmpty()) waitingSinceNs = context.nowNs();
        tasks.addLast(task);
        asked++;
    }

    /** Whether the eager followers have been too slow, and all are being asked. */
    boolean isLate() {
        return retries > 0;
    }

    /**
     * How long a probe or an entry waits after the last, while that is unanswered. The slower the network, the nearer
     * this is to one for each round trip. An answer ends the wait, so it needs no timer (journal/scale.md).
     */
    long spacingNs() {
        return roundTrip.excessNs();
    }

    boolean isNear() {
        return !roundTrip.isFar();
    }

    /** Probes the eager voters, in the same packets as their appends; and all the voters if those are slow. */
    void probe(List<Progress> feeds, long hedgeNs) {
        if (tasks.isEmpty()) return;
        long patienceNs =
                Math.min(hedgeNs << Math.min(retries, 16), context.settings().heartbeatNs());
        boolean late = context.pacer().reached(waitingSinceNs + patienceNs);
        if (late) {
            retries++;
            waitingSinceNs = context.nowNs();
            context.pacer().reached(waitingSinceNs + patienceNs);
        }
        int window = context.nowNs() - probedNs >= spacingNs() ? PROBES_IN_FLIGHT : 1;
        for (int i = 0; i < feeds.size(); i++) {
            Progress feed = feeds.get(i);
            boolean usual = (feed.eager || isNear()) && feed.probed < asked && feed.probesInFlight < window;
            if (!feed.voter || feed.confirmed == asked || !(late || usual)) continue;
            member.frame(RaftMessageType.READ_INDEX, feed.to()).i64(asked);
            context.post().send();
            feed.probed = asked;
            feed.probesInFlight++;
            probedNs = context.nowNs();
            if (timedSequence != 0) continue;
            timedSequence = asked;
            timedNs = probedNs;
        }
    }

    void answered(Progress feed, long sequence) {
        if (sequence > feed.probed) return;
        feed.confirmed = Math.max(feed.confirmed, sequence);
        feed.probesInFlight = feed.confirmed == feed.probed ? 0 : Math.max(0, feed.probesInFlight - 1);
        if (timedSequence == 0 || sequence < timedSequence) return;
        timedSequence = 0;
        roundTrip.add(context.nowNs() - timedNs, 4 * roundTrip.usualNs() + roundTrip.nearNs());
    }

    /** Runs the tasks that this leader and enough others have confirmed. */
    void run(List<Progress> feeds, int majority) {
        long confirmed = 0;
        for (int i = 0; i < feeds.size(); i++) {
            long sequence = feeds.get(i).confirmed;
            int votes = 1;
            for (int j = 0; j < feeds.size(); j++)
                if (feeds.get(j).voter && feeds.get(j).confirmed >= sequence) votes++;
            if (votes >= majority) confirmed = Math.max(confirmed, sequence);
        }
        if (asked - tasks.size() >= confirmed) return;
        waitingSinceNs = context.nowNs();
        retries = 0;
        while (asked - tasks.size() < confirmed) tasks.removeFirst().run();
    }
}
