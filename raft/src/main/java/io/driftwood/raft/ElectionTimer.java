package io.driftwood.raft;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.pacing.TurnClock;
import org.jspecify.annotations.Nullable;

/**
 * When a follower gives up on its leader, and when it campaigns. Raft draws each timeout at random. Here the voters first
 * go in the order of the configuration, so that they seldom split the vote, and only a retry is random. Only speed depends on
 * this, never safety.
 */
final class ElectionTimer {
    /** Enough to outwait a vote that is behind two syncs, each just short of the 5 s that count as hung. */
    private static final int MAX_DOUBLINGS = 6;

    /** How many election timeouts a candidate waits, if nothing says that its election has failed. */
    private static final int VOTE_ELECTIONS = 8;

    /** For so many election timeouts a member's silence is put down to large frames. Other groups' may go on coming after it has gone. */
    static final int MAX_EXCUSED_ELECTIONS = 30;

    private final MemberContext member;
    private final RaftContext context;
    private final long electionNs;
    private @Nullable Identity leader;
    private long heardNs;

    /** The same, but for the silence that has been excused. */
    private long spokeNs;

    /** Unlike {@link #leader}, it is kept when this member gives up. */
    private @Nullable Identity lastHeard;

    /** When that leader was heard again, after an election timeout in which it was not. */
    private long resumedNs;

    private @Nullable Identity broken;
    private long brokenNs;
    private long campaignAtNs;
    private long awaitsVotesUntilNs;
    private int campaigns;
    private int elections;
    private boolean goesFirst;
    private int candidateNode;

    ElectionTimer(MemberContext member) {
        this.member = member;
        context = member.context();
        electionNs = context.settings().electionNs();
        giveUp();
    }

    @Nullable
    Identity leader() {
        return leader;
    }

    void heard(Identity from) {
        if (from.equals(lastHeard) && isOverdue()) resumedNs = context.nowNs();
        lastHeard = from;
        leader = from;
        candidateNode = 0;
        // The last frames of a process that has died may come after the news of it, and win it only a moment.
        heardNs = context.nowNs() - (hasJustBroken(from) ? electionNs * 9 / 10 : 0);
        spokeNs = heardNs;
        campaigns = 0;
        elections = 0;
        goesFirst = false;
    }

    /** A large frame from the leader's node is on its way. False if that is no longer an excuse. */
    boolean excuseSilence() {
        if (context.nowNs() - spokeNs > MAX_EXCUSED_ELECTIONS * electionNs || hasJustBroken(leader)) return false;
        heardNs = context.nowNs();
        return true;
    }

    private boolean hasJustBroken(@Nullable Identity from) {
        return from != null && from.equals(broken) && context.nowNs() - brokenNs < electionNs / 10;
    }

    /** Whether it would vote for another. That comes before it would campaign itself, so the first to do so can win. */
    boolean doubtsLeader() {
        return leader == null || context.clock().silenceNs(heardNs) > electionNs * 2 / 3;
    }

    /**
     * Whether what comes from the leader now may have waited out a pause, of this node or of the link. That lasts for half
     * as long as a leader repeats a hand-over, so one that is fresh still gets through.
     */
    boolean mayBeHearingBacklog() {
        return isOverdue() || context.nowNs() - resumedNs < electionNs / 2;
    }

    private boolean isOverdue() {
        return context.nowNs() - heardNs > electionNs;
    }

    /** The connection to the leader has broken, which usually means that its process has died. */
    void disconnected() {
        broken = leader;
        brokenNs = context.nowNs();
        giveUp();
    }

    /** The leader is gone. The voters campaign one after another. */
    private void giveUp() {
        int rank = 0;
        for (Identity voter : member.log().configuration().voters()) {
            if (voter.equals(member.identity())) break;
            if (!voter.equals(leader)) rank++;
        }
        leader = null;
        campaignIn((goesFirst ? 0 : rank) * electionNs / 15 + electionNs / 100);
    }

    /** Someone is a candidate. Each election that has failed gives the next one longer, in case disks are slow. */
    void electionBegan() {
        candidateNode = 0;
        leader = null;
        campaignIn(jittered(electionNs / 3 << Math.min(elections++, MAX_DOUBLINGS)));
    }

    /** It is the candidate. A new term would throw away a vote that is only late, and get no quicker one. */
    void stood() {
        awaitsVotesUntilNs = context.nowNs() + VOTE_ELECTIONS * electionNs;
    }

    /** Someone has refused its vote, or wants the lead itself. */
    void opposed() {
        awaitsVotesUntilNs = 0;
    }

    /** Its own election has succeeded, so the next need not be a long one. */
    void led() {
        elections = 0;
    }

    void voted(Identity candidate) {
        if (leader != null) return;
        candidateNode = candidate.node();
        campaignAtNs = Math.max(campaignAtNs, context.nowNs() + jittered(electionNs / 3));
    }

    /** Whom it has voted for, until it hears from a leader or stops waiting for one. Otherwise 0. */
    int candidateNode() {
        return candidateNode;
    }

    /**
     * It has given way to another's pre-vote. Were it to ask again before that one's request for votes came, a late answer to
     * its first try would make it a candidate too. It waits only after a first try, since the other may not be hearing it.
     */
    void withdrew() {
        if (campaigns == 1) campaignAtNs = Math.max(campaignAtNs, context.nowNs() + electionNs / 5);
    }

    /** A voter whose log is shorter has asked in vain. So this one need not wait for that one's turn to pass. */
    void metLaggard() {
        goesFirst = true;
        if (leader == null && campaigns == 0 && elections == 0) campaignIn(0);
    }

    /** A pre-vote disturbs nobody, so it is soon tried again. */
    void campaigned() {
        candidateNode = 0;
        campaignIn(jittered(Math.min(++campaigns, 10) * electionNs / 10));
    }

    private void campaignIn(long delayNs) {
        awaitsVotesUntilNs = 0;
        boolean fit = member.isWillingToLead() && !member.applier().isLoading();
        campaignAtNs = context.nowNs() + delayNs + (fit ? 0 : 2 * electionNs);
    }

    private long jittered(long delayNs) {
        return delayNs + context.random().nextLong(delayNs);
    }

    boolean isDue() {
        TurnClock clock = context.clock();
        if (leader != null && clock.reached(context.nowNs() - clock.silenceNs(heardNs) + electionNs)) giveUp();
        if (leader != null || !clock.reached(Math.max(campaignAtNs, awaitsVotesUntilNs))) return false;
        // R14. One that could not serve yet lets the others try first, unless their logs are too short.
        return goesFirst || member.applier().isReady() || clock.reached(campaignAtNs + electionNs);
    }
}
