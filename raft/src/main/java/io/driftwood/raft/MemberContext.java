package io.driftwood.raft;

import io.driftwood.raft.config.GroupPlacement;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.FarewellAckMessage;
import io.driftwood.raft.message.FarewellMessage;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.message.Pledge;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RecoveryReportMessage;
import io.driftwood.raft.message.TestifiedReportMessage;
import io.driftwood.raft.message.Testimony;
import io.driftwood.raft.recovery.FullRestartRecovery;
import io.driftwood.raft.recovery.Vouching;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a member keeps through all its roles, and shares with them. */
final class MemberContext {
    private static final Logger LOG = LoggerFactory.getLogger("io.driftwood.raft.Member");

    private final int group;
    private final RaftContext context;
    private final RaftLog log;
    private final Applier applier;
    private final MemberSender sender;
    private final Vouching vouching;
    private @Nullable GroupPlacement placement;
    private boolean avoidsLeading;
    private int nodeWithOtherPast;
    private long stateLimitBytes = Long.MAX_VALUE;

    MemberContext(int group, RaftContext context, Identity identity, Supplier<StateMachine> machines) {
        this.group = group;
        this.context = context;
        log = new RaftLog(group, context.storage(), context.cache());
        applier = new Applier(context, log, machines);
        sender = new MemberSender(context.sender(), group, log, identity);
        vouching = new Vouching(identity, context.clock());
    }

    int group() {
        return group;
    }

    RaftContext context() {
        return context;
    }

    RaftLog log() {
        return log;
    }

    Applier applier() {
        return applier;
    }

    MemberSender sender() {
        return sender;
    }

    Vouching vouching() {
        return vouching;
    }

    /** R10. A member whose own node is stopping would be no use as a sponsor, so it does not answer. */
    void receiveFarewell(RaftHeader header, FarewellMessage farewell) {
        vouching.heard(header, farewell);
        if (!avoidsLeading) sender.send(header.from(), new FarewellAckMessage(farewell.isToSponsor()));
    }

    /**
     * R11. Partners have stopped, the rest are too few, and some of those have been silent for the grace period. What this
     * member remembers would not outlast a crash, so it counts on the stopped ones from now on, and says so on its disk.
     */
    void pledgeIfStranded(FullRestartRecovery.Seeker member) {
        if (context.outwaited().isEmpty() || !isVoter()) return;
        LogPosition end = log.positionAt(log.lastIndex());
        List<Identity> voters = log.committed().configuration().voters();
        List<Identity> partners = voters.stream()
                .filter(voter -> !voter.equals(identity()))
                .filter(voter ->
                        vouching.hasFarewellOf(voter) || !context.outwaited().contains(voter.node()))
                .toList();
        long running = 1
                + partners.stream()
                        .filter(voter -> !vouching.hasFarewellOf(voter))
                        .count();
        int majority = log.committed().configuration().majority();
        boolean isStranded = partners.size() + 1 < voters.size() && running < majority;
        boolean wouldCount = !partners.isEmpty()
                && partners.size() + 1 >= majority
                && log.term() == Terms.of(end.epoch(), end.term());
        if (!isStranded || !wouldCount) return;
        var pledge = new Pledge(identity(), log.term(), end, vouching.lastHeardOf(partners), true);
        member.newIncarnation("it waits for the members that have stopped, and no longer for those that are silent");
        vouching.forgetEarlierSelves();
        context.pledges().make(group, pledge);
    }

    private Testimony testimony() {
        return vouching.testimony(context.pledges().of(group));
    }

    void sendReport(Identity to, RecoveryReportMessage answer) {
        sender.send(to, new TestifiedReportMessage(answer, testimony()));
    }

    FullRestartRecovery newRecovery(FullRestartRecovery.Seeker member) {
        return new FullRestartRecovery(
                member,
                log,
                sender,
                vouching,
                this::testimony,
                context.clock(),
                () -> context.awaitsWitness().test(group));
    }

    Identity identity() {
        return sender.identity();
    }

    @Nullable
    GroupPlacement placement() {
        return placement;
    }

    void setPlacement(GroupPlacement next) {
        placement = next;
    }

    boolean isVoter() {
        return log.configuration().voters().contains(identity());
    }

    /** R4. A node that has committed what this member's log excludes, or 0. It is not forgotten when that node goes. */
    int nodeWithOtherPast() {
        return nodeWithOtherPast;
    }

    void setNodeWithOtherPast(int node) {
        nodeWithOtherPast = node;
    }

    String twoPasts() {
        return "it has TWO PASTS: node " + nodeWithOtherPast
                + " knows of other committed entries than this one has."
                + " It has stopped, and keeps its copy. See 'Two pasts' in docs/operating/recovery.md";
    }

    /** A disk is called hung only after seconds. But from the first of them, no majority can count on it. */
    boolean isSyncing() {
        return context.storage().pendingNs() < 2 * context.settings().electionNs();
    }

    void avoidLeading() {
        avoidsLeading = true;
    }

    /** How large this node's disk lets the state machine grow, with the part that no limit counts. */
    long stateLimitBytes() {
        return stateLimitBytes;
    }

    void setStateLimitBytes(long bytes) {
        stateLimitBytes = bytes;
    }

    boolean isWillingToLead() {
        return !avoidsLeading && !isHeldUpByDisk();
    }

    boolean isHeldUpByDisk() {
        return context.storage().trouble() != null
                || context.storage().isFallingBehind()
                || applier.checkpointer().isHoldingUpApplying();
    }

    String mending() {
        String damage = log.checkpointDamage();
        if (damage == null) damage = context.storage().logDamage();
        return damage == null ? "" : "a file does not read back, and is being replaced from memory: " + damage;
    }

    void note(String event) {
        LOG.info("Group {}, member {}, term {}: {}", group, identity(), Terms.raftTerm(log.term()), event);
    }
}
