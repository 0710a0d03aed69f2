package io.driftwood.raft;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.platform.Link;
import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's member of one group. Its identity begins <em>frozen</em>: it has a disk's word for its log and nothing
 * more, and no roster names it. It <em>joins</em> Raft when it founds the group, or wins a level-up, or is called on by
 * a member whose roster does name it. To be frozen again it <em>retires</em>, and takes a new identity (R4).
 */
final class Member implements Group {
    private static final Logger LOG = LoggerFactory.getLogger(Member.class);

    private final int id;
    private final RaftContext context;
    private final RaftLog log;
    private final Applier replica;
    private @Nullable Runnable reviewWhenBack;
    private Identity identity;
    private @Nullable GroupPlacement placement;
    private @Nullable Follower follower;
    private @Nullable Leader leader;
    private @Nullable FullRestartRecovery levelUp;

    /** The highest epoch that has been heard of. Nothing is done in an older one. */
    private int fenceEpoch;

    /** The latest claim that was granted, and whether this log is of the same epoch as the claimant's. */
    private @Nullable RaftHeader grant;

    private boolean sharesGrantedLog;
    private boolean handingOver;
    private boolean removed;

    Member(int id, RaftContext context, Identity identity, Function<Group, StateMachine> machines) {
        this.id = id;
        this.context = context;
        this.identity = identity;
        log = new RaftLog(id, context.storage(), context.tail());
        replica = new Applier(context, log, () -> machines.apply(this));
        fenceEpoch = Terms.epoch(log.term());
    }

    void place(GroupPlacement next) {
        placement = next;
        fence(next.epoch());
        boolean untouched = follower == null && log.isEmpty() && log.term() == 0 && fenceEpoch == 0;
        if (untouched && next.founders().size() >= 2 && next.founders().contains(identity)) found(next.founders());
    }

    /** Every founder writes the same first entry, so it is committed from the start. */
    private void found(List<Identity> founders) {
        Writer roster = new Writer();
        new Configuration(0, founders, List.of(), "").write(roster);
        log.raiseTerm(1);
        log.append(1, 1, Entry.tag(Entry.CONFIGURATION, 0), roster.array(), 0, roster.length());
        log.commit(1);
        follower = new Follower(this);
    }

    void skipTo(long term) {
        if (follower == null || term <= log.term()) return;
        follower.consensus().follow(Terms.raftTerm(term));
        matchRole();
    }

    private void fence(int epoch) {
        if (epoch <= fenceEpoch) return;
        fenceEpoch = epoch;
        if (follower != null) retire("an operator has begun epoch " + epoch);
        levelUp = null;
    }

    /** Ends this identity, as a restart would. */
    void retire(String why) {
        note("takes a new identity: " + why);
        leave();
        identity = context.newIdentity();
    }

    private void leave() {
        stopLeading();
        if (follower != null) follower.closeCopy();
        follower = null;
        levelUp = null;
        grant = null;
    }

    private void stopLeading() {
        Leader ended = leader;
        leader = null;
        if (ended != null) ended.stop();
    }

    private Follower join() {
        // What an older epoch committed may not be what the new one went on from, unless its first leader saw this log.
        boolean seen = grant != null && sharesGrantedLog && grant.term() == log.term() && grant.epoch() == fenceEpoch;
        if (!log.isEmpty() && log.roster().epoch() < fenceEpoch && !seen)
            setAside("it is of epoch " + log.roster().epoch() + ", and an operator has begun epoch " + fenceEpoch);
        log.raiseTerm(Terms.of(fenceEpoch, 0));
        follower = new Follower(this);
        return follower;
    }

    private void setAside(String why) {
        replica.close();
        log.setAside(why);
    }

    /**
     * R8. This identity is younger than all that the old copy held. So a log in which the roster that names it is
     * committed has every entry that was committed in that copy. The checkpoint must have been read back, too.
     */
    private boolean hasReplacement() {
        return identity.equals(log.roster().on(context.node()))
                && log.commitIndex() >= log.rosterIndex()
                && replica.isReady();
    }

    void receive(RaftHeader header, Reader in) {
        if (header.to() == identity.incarnation()) fence(header.epoch());
        RaftMessageType signal = header.signal();
        if (signal == RaftMessageType.RECOVERY_QUERY) {
            long sentNs = in.i64();
            if (levelUp != null) levelUp.surveyedBy(header.from().node());
            report().write(RecoveryReport.writePlacement(
                            placement, frame(RaftMessageType.RECOVERY_REPORT, header.from()))
                    .i64(sentNs));
            context.post().send();
        } else if (signal == RaftMessageType.INCARNATION_QUERY || header.to() != identity.incarnation()) {
            if (signal != RaftMessageType.INCARNATION_QUERY && signal != RaftMessageType.APPEND) return;
            frame(RaftMessageType.INCARNATION_REPLY, header.from()).i64(header.to());
            context.post().send();
        } else if (signal == RaftMessageType.RECOVERY_REPORT) {
            if (levelUp != null) levelUp.reported(in.i64(), RecoveryReport.read(header, in));
        } else if (signal == RaftMessageType.INCARNATION_REPLY) {
            if (leader != null) leader.met(header.from(), in.i64());
        } else if (header.epoch() == fenceEpoch) {
            receiveInEpoch(header, in);
        }
    }

    private void receiveInEpoch(RaftHeader header, Reader in) {
        switch (header.signal()) {
            case RECOVERY_VOTE -> claimed(header, in.u8());
            case RECOVERY_VOTE_GRANTED -> {
                if (levelUp != null) levelUp.granted(header);
            }
            case APPEND_OK, APPEND_REJECTED, READ_INDEX_ACK, INSTALL_SNAPSHOT_ACK -> {
                if (leader != null && header.term() == leader.term()) leader.receive(header, in);
                else if (follower != null) follower.receive(header, in);
            }
            default -> (follower == null ? join() : follower).receive(header, in);
        }
        matchRole();
    }

    private void claimed(RaftHeader claim, int logEpoch) {
        if (follower != null || claim.term() < log.term() || (claim.term() == log.term() && !claim.equals(grant)))
            return;
        grant = claim;
        sharesGrantedLog = logEpoch == log.roster().epoch();
        log.raiseTerm(claim.term());
        // Durable first: the next level-up must find this term, even if the claimant's disk is lost by then.
        Identity granting = identity;
        context.storage().whenDurable(log.writtenPosition(), () -> {
            context.post().begin(id, RaftMessageType.RECOVERY_VOTE_GRANTED, granting, claim.from(), claim.term());
            context.post().send();
        });
    }

    /** Starts or ends a term as leader, as consensus has decided. */
    private void matchRole() {
        if (follower == null) return;
        Consensus consensus = follower.consensus();
        if (leader != null && !(consensus.isLeader() && leader.term() == log.term())) stopLeading();
        if (leader == null && consensus.isLeader()) leader = new Leader(this, consensus, null);
    }

    void disconnected(Link link) {
        Identity followed = follower == null ? null : follower.timer().leader();
        if (follower != null && followed != null && context.post().leadsTo(link, followed.node()))
            follower.timer().disconnected();
    }

    /** The part of a turn that others are waiting for. Says whether another turn is wanted at once. */
    boolean speak() {
        String damage = log.damage();
        if (damage != null) {
            retire("its copy is damaged");
            log.remember(log.committed());
            setAside(damage);
        }
        if (context.pacer().isTick() && log.whySetAside() != null && hasReplacement()) log.replaced();
        if (leader != null && follower != null && context.pacer().isTick() && !leader.hasMajority()) {
            follower.consensus().follow(0);
            follower.timer().electionBegan();
            matchRole();
        }
        boolean more = follower != null && follower.endTurn();
        seekLeader();
        return (leader != null && leader.endTurn()) || more;
    }

    private void seekLeader() {
        if (leader != null || (follower != null && follower.timer().leader() != null)) {
            levelUp = null;
            return;
        }
        FullRestartRecovery spell = levelUp == null ? new FullRestartRecovery(this) : levelUp;
        levelUp = spell;
        Configuration levelled = spell.won();
        if (levelled != null) {
            note("has the latest log, and levels the others up to entry " + log.lastIndex());
            follower = new Follower(this);
            follower.consensus().lead();
            leader = new Leader(this, follower.consensus(), levelled);
        } else if (context.pacer().isTick() && (matters() || !isFrozen())) {
            spell.tick();
        } else if (!matters() && spell.ageNs() > 100 * context.settings().electionNs()) {
            removed = true; // It was made only to answer someone.
        }
    }

    /** The part of a turn that can overlap with the disk's. Says whether another turn is wanted at once. */
    boolean work() {
        // A copy that a later epoch has overtaken may be set aside on joining, and is not worth loading before then.
        boolean overtaken = isFrozen() && log.roster().epoch() < Terms.epoch(log.term());
        // These come first, since the machine may be away again afterwards.
        if (reviewWhenBack != null && !replica.isAway()) reviewWhenBack.run();
        boolean tidied = replica.tidy();
        return leader == null && !overtaken && replica.advance(false) || tidied;
    }

    void reviewLog(int maxEntries, boolean nodeLogIsLong) {
        StateMachine machine = replica.machine();
        reviewWhenBack = replica.isAway() ? () -> reviewLog(maxEntries, nodeLogIsLong) : null;
        if (machine == null || replica.isAway()) return;
        long wantedIndex = leader == null ? Long.MAX_VALUE : leader.wantedIndex();
        boolean squeezed = nodeLogIsLong && log.holdsUpTrimming();
        replica.checkpointer().review(machine, replica.appliedIndex(), maxEntries, squeezed, wantedIndex);
    }

    /** Gives away the leadership now, if any voter can take it, and avoids it from now on. */
    void handOver() {
        handingOver = true;
    }

    void removed() {
        removed = true;
    }

    boolean isRemoved() {
        return removed;
    }

    void close() {
        leave();
        replica.close();
    }

    RecoveryReport report() {
        RecoveryReport.Standing standing =
                follower == null ? RecoveryReport.Standing.RECOVERING : RecoveryReport.Standing.JOINED;
        if (leader != null)
            standing = leader.isEstablished() ? RecoveryReport.Standing.ESTABLISHED : RecoveryReport.Standing.LEADING;
        boolean founder = placement != null && placement.founders().contains(context.process());
        return new RecoveryReport(
                identity,
                log.term(),
                standing,
                log.cutAt(log.lastIndex()),
                log.committed(),
                log.possibleMembers(),
                placement,
                founder);
    }

    MemberStatus status() {
        MemberStatus.Role role = isVoter() ? MemberStatus.Role.FOLLOWER : MemberStatus.Role.LEARNER;
        if (follower == null) role = MemberStatus.Role.RECOVERING;
        if (leader != null) role = MemberStatus.Role.LEADER;
        boolean following = follower != null && follower.isCaughtUp() && isVoter() && replica.isReady();

        return new MemberStatus(
                id,
                role,
                term(),
                epoch(),
                leaderNode(),
                Configuration.nodes(log.roster().members()),
                Configuration.nodes(log.roster().voters()),
                log.lastIndex(),
                replica.appliedIndex(),
                leader == null ? following : leader.isServing(),
                leader != null && leader.reconciler().isSettled(leader),
                levelUp == null ? List.of() : levelUp.waitingFor(),
                problem(),
                log.roster().loss());
    }

    /** A read that is failing is the node's problem, and no reason to force the group on. */
    private String problem() {
        String trouble = context.storage().writeTrouble();
        if (trouble != null) return trouble;
        String problem = levelUp == null ? "" : levelUp.problem();
        String why = log.whySetAside();
        return problem.isEmpty() || why == null
                ? problem
                : problem + "; its own copy is kept but not used, because " + why;
    }

    Writer frame(RaftMessageType signal, Identity to) {
        return frame(signal, to, log.term());
    }

    Writer frame(RaftMessageType signal, Identity to, long term) {
        return context.post().begin(id, signal, identity, to, term);
    }

    void note(String event) {
        LOG.info("Group {}, member {}, term {}: {}", id, identity, Terms.raftTerm(log.term()), event);
    }

    RaftContext context() {
        return context;
    }

    RaftLog log() {
        return log;
    }

    Applier replica() {
        return replica;
    }

    Identity identity() {
        return identity;
    }

    @Nullable
    GroupPlacement placement() {
        return placement;
    }

    int fenceEpoch() {
        return fenceEpoch;
    }

    /** Whether it has data, or should have. */
    boolean matters() {
        return !log.isEmpty()
                || log.whySetAside() != null
                || (placement != null && placement.nodes().contains(context.node()));
    }

    boolean isFrozen() {
        return follower == null;
    }

    boolean isElected() {
        return leader != null;
    }

    boolean isVoter() {
        return log.roster().voters().contains(identity);
    }

    boolean isWillingToLead() {
        return !handingOver && context.storage().trouble() == null;
    }

    @Override
    public int id() {
        return id;
    }

    @Override
    public boolean isLeading() {
        return leader != null && leader.isServing();
    }

    @Override
    public long term() {
        return log.term();
    }

    @Override
    public int leaderNode() {
        if (leader != null) return context.node();
        Identity followed = follower == null ? null : follower.timer().leader();
        return followed != null ? followed.node() : levelUp == null ? 0 : levelUp.leaderNode();
    }

    @Override
    public int epoch() {
        return log.roster().epoch();
    }

    @Override
    public boolean canPropose() {
        return leader != null && leader.canPropose(false);
    }

    @Override
    public boolean canProposeFull() {
        return leader != null && leader.canPropose(true);
    }

    @Override
    public void propose(byte[] entry, int length) {
        check(isLeading() && length <= MAX_ENTRY_BYTES, "only a leader proposes, and no more than fits");
        context.pacer().look();
        if (leader != null) leader.append(Entry.COMMAND, entry, length);
    }

    @Override
    public void confirm(Runnable task) {
        if (leader != null && leader.isServing()) leader.confirm(task);
    }

    @Override
    public long[] quorumPeers() {
        return leader == null ? new long[0] : leader.vouchers();
    }
}
