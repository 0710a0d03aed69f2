package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.raft.config.Identity;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's one term as leader. Just enough followers for a majority are <em>eager</em>, and get each entry and
 * probe at once. The rest get entries in batches, unless the eager ones are late; then whoever answers first becomes
 * eager. That saves packets where they are dear. On a quick network every voter is treated as eager, since the quicker
 * of two answers has a much shorter tail than one.
 */
final class Leader {
    private static final byte[] NOTHING = {};

    private final Member member;
    private final RaftContext context;
    private final ReplicationSettings settings;
    private final RaftLog log;
    private final Consensus consensus;
    private final long term;
    private final ReadIndex confirmations;
    private final Reconfigurer reconciler;
    private final long firstIndex;
    private List<Progress> feeds = List.of();
    private long[] vouchers = {};

    /** The state machine that has been told that it leads. */
    private @Nullable StateMachine serving;

    private long seenCommitIndex;
    private long waitingSinceNs;
    private long proposedNs;
    private boolean late;

    /** A roster whose commitment the log does not show yet, or 0. */
    private long unsealedIndex;

    private @Nullable Progress heir;
    private long handOverEndsNs;
    private long invitedNs;

    /** Begins the term, after a level-up with the roster that it agreed. */
    Leader(Member member, Consensus consensus, @Nullable Configuration levelled) {
        this.member = member;
        this.consensus = consensus;
        context = member.context();
        settings = context.settings();
        log = member.log();
        term = log.term();
        confirmations = new ReadIndex(member);
        reconciler = new Reconfigurer(member);
        if (levelled != null) change(levelled);
        else arrangeFeeds(log.lastIndex());
        if (log.rosterIndex() > log.commitIndex()) unsealedIndex = log.rosterIndex();
        append(Entry.NO_OP, NOTHING, 0);
        firstIndex = log.lastIndex();
    }

    long term() {
        return term;
    }

    List<Progress> feeds() {
        return feeds;
    }

    long[] vouchers() {
        return vouchers;
    }

    Reconfigurer reconciler() {
        return reconciler;
    }

    boolean isServing() {
        return serving != null;
    }

    /** Raft allows a change of roster only when the last is committed, and so is an entry of the leader's own term. */
    boolean isRosterCommitted() {
        return log.commitIndex() >= Math.max(firstIndex, log.rosterIndex());
    }

    /** R8. A level-up may name voters that have nothing yet. */
    boolean isEstablished() {
        return isRosterCommitted() && feeds.stream().allMatch(feed -> !feed.voter || feed.matchIndex() >= firstIndex);
    }

    /** Spacing out full entries too would hold a shard to one for each round trip, however much it had to write. */
    boolean canPropose(boolean full) {
        int window = full || context.nowNs() - proposedNs >= confirmations.spacingNs() ? settings.entriesInFlight() : 1;
        return serving != null
                && heir == null
                && log.lastIndex() - log.commitIndex() < window
                && member.replica().isReady()
                && context.storage().hasRoom();
    }

    void append(int kind, byte[] bytes, int length) {
        if (log.commitIndex() == log.lastIndex()) waitingSinceNs = context.nowNs();
        proposedNs = context.nowNs();
        long index = log.lastIndex() + 1;
        int tag = Entry.tag(kind, index - log.commitIndex());
        consensus.propose(new Entry(index, Terms.raftTerm(term), tag, bytes, 0, length));
    }

    void confirm(Runnable task) {
        confirmations.add(task);
    }

    void change(Configuration next) {
        check(next.voters().size() >= 2 && next.voters().contains(member.identity()), "R1: two voters, one leading");
        member.note("changes the roster to " + next);
        Writer bytes = new Writer();
        next.write(bytes);
        append(Entry.CONFIGURATION, bytes.array(), bytes.length());
        unsealedIndex = log.lastIndex();
        arrangeFeeds(log.lastIndex() - 1);
    }

    private void arrangeFeeds(long sentIndex) {
        Configuration roster = log.roster();
        List<Progress> next = new ArrayList<>();
        for (Identity other : roster.members()) {
            if (other.equals(member.identity())) continue;
            Progress feed = feed(other);
            if (feed == null) feed = new Progress(member, other, sentIndex);
            feed.voter = roster.voters().contains(other);
            next.add(feed);
        }
        for (Progress old : feeds) if (!next.contains(old)) old.close();
        // The order of the nodes is the same in every group, so groups with the same partners share packets and syncs.
        next.sort(Comparator.comparing((Progress feed) -> !feed.isAnswering())
                .thenComparingLong(feed -> Integer.toUnsignedLong(feed.to().node() - context.node())));
        int needed = roster.majority() - 1;
        for (Progress feed : next) feed.eager = feed.voter && needed-- > 0;
        feeds = next;
        vouchers = next.stream()
                .filter(feed -> feed.voter && roster.majority() == 2)
                .mapToLong(feed -> feed.to().incarnation())
                .toArray();
    }

    private @Nullable Progress feed(Identity to) {
        for (int i = 0; i < feeds.size(); i++) if (feeds.get(i).to().equals(to)) return feeds.get(i);
        return null;
    }

    /** Takes a follower's answer, of this term. */
    void receive(RaftHeader header, Reader in) {
        Progress feed = feed(header.from());
        if (feed == null) return;
        feed.heard();
        switch (header.signal()) {
            case APPEND_OK -> accepted(feed, header, in);
            case APPEND_REJECTED -> feed.refused(in.i64(), in.i64(), in.i64());
            case INSTALL_SNAPSHOT_ACK -> feed.chunkTaken(in.i64(), in.i32());
            case READ_INDEX_ACK -> {
                confirmations.answered(feed, in.i64());
                if (confirmations.isLate()) overtake(feed, true);
                confirmations.run(feeds, log.roster().majority());
            }
            default -> throw new IllegalArgumentException(header.signal() + " is no answer");
        }
    }

    private void accepted(Progress feed, RaftHeader header, Reader in) {
        long index = in.i64();
        if (index > log.lastIndex()) return;
        boolean news = index > feed.matchIndex();
        feed.accepted(index, in.bool(), in.bool());
        if (!news) return;
        if (late) overtake(feed, false);
        consensus.durable(log.durableIndex());
        consensus.accepted(header, index);
        // Applied now rather than at the end of the turn, so that the replies and the next batch leave in this one.
        if (log.commitIndex() > seenCommitIndex) apply();
    }

    private void overtake(Progress quick, boolean byProbe) {
        if (quick.eager || !quick.voter || quick.matchIndex() < seenCommitIndex) return;
        for (Progress slow : feeds) {
            boolean behind = byProbe ? slow.confirmed < quick.confirmed : slow.matchIndex() < quick.matchIndex();
            if (!slow.eager || !(behind || !slow.isAnswering())) continue;
            slow.eager = false;
            quick.eager = true;
            return;
        }
    }

    /** A frame for that incarnation, or for any if it is 0, reached this member instead. */
    void met(Identity here, long addressed) {
        Progress dead = feed(new Identity(here.node(), addressed));
        if (dead != null && !dead.to().equals(here)) dead.successor = here;
        if (addressed == 0) reconciler.met(here);
        if (heir == null) reconciler.step(this);
    }

    private boolean apply() {
        if (log.commitIndex() > seenCommitIndex) {
            seenCommitIndex = log.commitIndex();
            waitingSinceNs = context.nowNs();
            late = false;
        }
        boolean more = member.replica().advance(true);
        StateMachine machine = member.replica().machine();
        if (serving == null && machine != null && member.replica().appliedIndex() >= firstIndex) {
            serving = machine;
            member.note("leads");
            machine.startLeading();
        }
        return more;
    }

    /** Says whether another turn is wanted at once. */
    boolean endTurn() {
        long appliedIndex = member.replica().appliedIndex();
        consensus.durable(log.durableIndex());
        // The state machine's own end of turn has passed, so what is applied here needs another.
        boolean more = apply() || member.replica().appliedIndex() != appliedIndex;
        if (unsealedIndex != 0 && log.commitIndex() >= unsealedIndex && heir == null) {
            // Its lag tells a later level-up that the members which the roster dropped need not be waited for (R4).
            unsealedIndex = 0;
            append(Entry.NO_OP, NOTHING, 0);
        }
        if (context.pacer().isTick()) reconciler.tick(this);
        if (heir != null) more |= advanceHandOver(heir);
        else if (context.pacer().isTick()) reconciler.step(this);

        long hedgeNs = hedgeNs();
        late = log.commitIndex() < log.lastIndex() && context.pacer().reached(waitingSinceNs + hedgeNs);
        for (int i = 0; i < feeds.size(); i++) {
            Progress feed = feeds.get(i);
            // R4. A deposed leader can name a learner, but not commit that. Were it to fill the learner's empty disk
            // with its own old log, a level-up would not see that the disk had been lost.
            feed.admitted |= feed.voter || log.commitIndex() >= log.rosterIndex();
            if (feed.admitted)
                more |= feed.advance(feed.eager || ((late || confirmations.isNear()) && feed.voter) || feed == heir);
        }
        confirmations.probe(feeds, hedgeNs);
        return more;
    }

    /** Three times what the quickest voter usually takes, within bounds. */
    private long hedgeNs() {
        long quickestNs = Long.MAX_VALUE / 2;
        for (int i = 0; i < feeds.size(); i++) {
            Progress feed = feeds.get(i);
            if (feed.voter && feed.roundTripNs() > 0) quickestNs = Math.min(quickestNs, feed.roundTripNs());
        }
        // If even the quickest takes longer than the bound, everything is late, and a congested network gets it all
        // twice.
        boolean isCongested = !confirmations.isNear() && quickestNs < Long.MAX_VALUE / 4;
        long mostNs = isCongested
                ? Math.max(settings.lazyNs(), Math.min(2 * quickestNs, settings.heartbeatNs()))
                : settings.lazyNs();
        return Math.max(settings.hedgeNs(), Math.min(3 * quickestNs, mostNs));
    }

    /** Whether a majority still answers. A leader that can speak but not hear must make way. */
    boolean hasMajority() {
        int answering = 1;
        for (Progress feed : feeds) if (feed.voter && feed.isAnswering()) answering++;
        return answering >= log.roster().majority();
    }

    /** Stops proposing, and asks a voter to stand once it has the whole log. Reads go on meanwhile. */
    void handOverTo(Progress voter) {
        member.note("hands over to node " + voter.to().node());
        heir = voter;
        handOverEndsNs = context.nowNs() + settings.electionNs();
        invitedNs = 0;
    }

    private boolean advanceHandOver(Progress voter) {
        long last = log.lastIndex();
        if (context.pacer().reached(handOverEndsNs)) {
            heir = null;
            return true;
        }
        // One that can't read its disk may never apply the rest, and would keep the group waiting for as long.
        boolean isDone =
                member.replica().appliedIndex() == last || context.storage().readTrouble() != null;
        if (voter.matchIndex() == last && isDone && context.pacer().reached(invitedNs + settings.heartbeatNs() / 2)) {
            invitedNs = context.nowNs();
            member.frame(RaftMessageType.TIMEOUT_NOW, voter.to()).i64(last).i32(log.lastTerm());
            context.post().send();
        }
        return false;
    }

    long wantedIndex() {
        long wanted = Long.MAX_VALUE;
        for (Progress feed : feeds) wanted = Math.min(wanted, feed.wantedIndex());
        return wanted;
    }

    void stop() {
        feeds.forEach(Progress::close);
        if (serving == null) return;
        member.note("no longer leads");
        serving.stopLeading();
    }
}
