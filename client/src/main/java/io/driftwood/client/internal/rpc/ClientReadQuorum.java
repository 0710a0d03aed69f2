package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocator;
import io.driftwood.platform.Link;
import io.driftwood.wire.message.ReadMessage;
import io.driftwood.wire.message.TermCheckMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * ReadIndex (Raft thesis 6.4; rule R2), with the quorum gathered by the client. In the thesis the leader asks its
 * followers, which takes a second round trip. Here, while the leader runs a read, the program asks a follower for its
 * term. If both were still in the leader's term after the read was sent, no later leader can have been elected before
 * it was.
 *
 * <p>Only {@link #confirm} and {@link #accept} bear on safety. The rest chooses whom to ask, and a wrong choice costs a second sending.
 */
public final class ClientReadQuorum {
    private static final long MIN_PATIENCE_NS = 4 * MS;
    private static final long MIN_HEDGE_NS = MS / 2;
    private static final long RETRY_NS = 100 * MS;
    private static final long NO_TERM = -1;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final int shard;
    private final LeaderLocator locator;
    private final IntPredicate isSendingTo;

    private final TermCheckMessage termCheck = new TermCheckMessage();
    private final List<Member> members = new ArrayList<>(3);
    private int[] nodes = {};

    private long highestAsked;

    /** Any check of this number or a higher one was asked for after the program's latest report of its roots began. */
    private long firstSinceReport = 1;

    /** The term that the coordinator has named with its question for that report. */
    private long barrierTerm = NO_TERM;
    /** The numbers of the unanswered questions to the leader, and its latest answer. */
    private final ArrayDeque<Long> askedOfLeader = new ArrayDeque<>(1);

    private long confirmedNumber;
    private long confirmedTerm;

    /** What a leader says of itself in a provisional reply. */
    record Claim(long term, long[] quorumPeers) {}

    private Claim latest = new Claim(Long.MAX_VALUE, new long[0]);

    private static final class Member {
        final int node;
        final Link link;
        long asked;
        long askedNs;
        long waitingSinceNs;

        // Its latest answer.
        long number;
        long incarnation;
        long term;

        Member(int node, Link link) {
            this.node = node;
            this.link = link;
        }

        boolean supports(Claim claim) {
            for (long peer : claim.quorumPeers) if (peer == incarnation) return term <= claim.term;
            return false;
        }
    }

    /** @param isSendingTo whether a node is about to be sent a packet */
    ClientReadQuorum(
            ProgramLoop loop, MessageEncoder encoder, int shard, LeaderLocator locator, IntPredicate isSendingTo) {
        this.loop = loop;
        this.encoder = encoder;
        this.shard = shard;
        this.locator = locator;
        this.isSendingTo = isSendingTo;
    }

    /** Whether the reply to a frame may be believed. A check of a later frame was asked for later, and so will do. */
    boolean confirm(long number, Claim claim) {
        for (int i = 0; i < members.size(); i++)
            if (members.get(i).number >= number && members.get(i).supports(claim)) return true;
        return confirmedNumber >= number && confirmedTerm == claim.term;
    }

    /** Whether no follower has confirmed the frame's term in time, and the leader has not been asked in their place. */
    boolean mustAskLeader(RequestFrame frame) {
        return isLate(frame.sentNs)
                && (askedOfLeader.isEmpty() ? confirmedNumber : askedOfLeader.getLast()) < frame.number;
    }

    /** A leader has itself confirmed before it answers a plain READ that has a request, even one that reads nothing. */
    void askLeader(Link leader, long number, long resolved) {
        askedOfLeader.removeIf(earlier -> earlier <= resolved);
        askedOfLeader.add(number);
        highestAsked = number;
        leader.send(
                encoder.frame(shard, new ReadMessage().set(number, resolved)).i32(0));
    }

    /** Returns whether the reply with this number answers {@link #askLeader}. */
    boolean leaderAnswered(long number, long term) {
        if (!askedOfLeader.remove(number) || number < confirmedNumber) return false;
        confirmedNumber = number;
        confirmedTerm = term;
        return true;
    }

    /** G2. */
    public void reportBegan() {
        firstSinceReport = highestAsked + 1;
        barrierTerm = NO_TERM;
    }

    /** X11: the leader of this term was confirmed after the barrier of that report's cycle had come on. */
    public void ledAtBarrier(long term) {
        barrierTerm = term;
    }

    /** Whether a provisional reply can be taken now. */
    boolean accept(RequestFrame frame, Claim claim) {
        frame.answeredBy = new ShardTerm(shard, claim.term);
        if (confirm(frame.number, claim)) return true;
        frame.isUnconfirmed = frame.mayBeStale() && hasLedSinceReport(claim);
        return frame.isUnconfirmed;
    }

    /**
     * X11: whether the references in this leader's replies are safe to hold, even if it has been deposed. If it still led once its
     * barrier was on for the cycle of the latest report, then each edge that it shows is either one that the cycle follows, or was read
     * while it led, by a frame that the report marks. A later cycle needs another report. To the collector, such a reply is one that was
     * slow to arrive.
     */
    private boolean hasLedSinceReport(Claim claim) {
        return claim.term == barrierTerm || confirm(firstSinceReport, claim);
    }

    /** As {@link #ask}, unless the reply is likely to be {@link #accept accepted} without a check. */
    boolean askIfNeeded(RequestFrame frame, Link leader) {
        return (frame.mayBeStale() && hasLedSinceReport(latest)) || ask(frame.number, leader);
    }

    /**
     * Asks about a frame that is leaving now, and says whether an answer can be expected. It asks the followers to which
     * a packet is going anyway, and failing that one. Where packets are dear, the question shares a link's turn (N2).
     */
    boolean ask(long number, Link leader) {
        follow(locator.members());
        Member spare = null;
        boolean expected = false;
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (member.link == leader) continue;
            if (!isPrompt(member) || locator.hasLatelyStopped(member.node)) {
                if (member.asked == 0 || loop.now() - member.askedNs > RETRY_NS) ask(member, number);
            } else if (isSendingTo.test(member.node)) {
                ask(member, number);
                expected = true;
            } else if (spare == null) {
                spare = member;
            }
        }
        if (!expected && spare != null) ask(spare, number);
        return expected || spare != null;
    }

    boolean hasAskedAbout(RequestFrame frame) {
        return highestAsked >= frame.number;
    }

    /** How long after the leader's reply a follower's answer is overdue. */
    long hedgeAfterNs() {
        return Math.max(MIN_HEDGE_NS, locator.roundTripNs());
    }

    /** R2: it asks only about frames that have left, or the answer could be older than a read that it confirms. */
    void askTheRest(RequestFrame overdue, long lastSent) {
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (member.link != overdue.sentTo && member.asked < overdue.number && isPrompt(member))
                ask(member, lastSent);
        }
    }

    private void follow(int[] placed) {
        if (placed == nodes) return;
        nodes = placed;
        List<Member> known = List.copyOf(members);
        members.clear();
        for (int node : placed) {
            Link link = locator.toNode(node);
            if (link == null) continue;
            members.add(known.stream().filter(old -> old.link == link).findAny().orElse(new Member(node, link)));
        }
    }

    private boolean isPrompt(Member member) {
        if (member.number == 0 || (latest.quorumPeers.length > 0 && !member.supports(latest))) return false;
        return member.number == member.asked || !isLate(member.waitingSinceNs);
    }

    boolean isLate(long askedNs) {
        return loop.now() - askedNs > Math.max(MIN_PATIENCE_NS, 2 * locator.roundTripNs());
    }

    private void ask(Member member, long number) {
        if (member.number == member.asked) member.waitingSinceNs = loop.now();
        member.asked = number;
        highestAsked = Math.max(highestAsked, number);
        member.askedNs = loop.now();
        member.link.send(encoder.frame(shard, termCheck.set(number)));
    }

    void claimed(Claim claim) {
        latest = claim;
    }

    void answered(Link from, long number, long incarnation, long term) {
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (member.link != from || number <= member.number || number > member.asked) continue;
            // It has news of the group, so what the last leader said is no guide to whom the next will name.
            if (incarnation != member.incarnation || term != member.term) latest = new Claim(term, new long[0]);
            member.number = number;
            member.incarnation = incarnation;
            member.term = term;
            member.waitingSinceNs = loop.now();
        }
    }
}
