package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.FarewellMessage;
import io.driftwood.raft.message.Pledge;
import io.driftwood.raft.message.RaftHeader;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.raft.message.Testimony;
import io.driftwood.raft.message.Testimony.Voucher;
import io.driftwood.raft.pacing.TurnClock;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** R10. What one member remembers for its {@link Testimony}. None of it is saved, since a disk may be old. */
public final class Vouching {
    private static final int MAX_SELVES = 8;

    /** A group that has kept a leader for so long has a majority without the member that said farewell. */
    private static final int LAPSE_ELECTIONS = 10;

    private record Farewell(Identity from, long term, LogPosition end, boolean isToSponsor, long ledAtNs) {}

    private final TurnClock clock;
    private final ArrayDeque<Identity> selves = new ArrayDeque<>();

    // By node.
    private final TreeMap<Integer, Farewell> farewells = new TreeMap<>();
    private final TreeMap<Integer, Voucher> vouchers = new TreeMap<>();

    /** The last identity of each node to have said farewell. It proves nothing, and so need not lapse. */
    private final TreeMap<Integer, Identity> ended = new TreeMap<>();

    private final Long2LongHashMap heardNs = new Long2LongHashMap(Long.MIN_VALUE);

    private long votedTerm;
    private long ledNs;

    public Vouching(Identity self, TurnClock clock) {
        this.clock = clock;
        selves.add(self);
    }

    public void became(Identity next) {
        if (selves.size() == MAX_SELVES) selves.removeFirst();
        selves.add(next);
    }

    /** It counts as restarted from now on, since it has lost its copy or made a pledge. */
    public void forgetEarlierSelves() {
        while (selves.size() > 1) selves.removeFirst();
    }

    public void heard(RaftHeader header, FarewellMessage message) {
        ended.put(header.from().node(), header.from());
        Farewell known = farewells.get(header.from().node());
        if (known != null && known.from.equals(header.from()) && known.isToSponsor) return;
        if (known != null && known.end.isAfter(message.end())) return;
        farewells.put(
                header.from().node(),
                new Farewell(header.from(), header.term(), message.end(), message.isToSponsor(), ledNs));
    }

    public void heardFrom(int node) {
        heardNs.put(node, clock.nowNs());
    }

    /** R11. The likeliest of them to be there for a recovery. Any choice is safe. */
    public Identity lastHeardOf(List<Identity> members) {
        return Collections.max(members, Comparator.comparingLong(member -> heardNs.get(member.node())));
    }

    /** Whether that identity has said a farewell that has not lapsed. */
    public boolean hasFarewellOf(Identity member) {
        Farewell known = farewells.get(member.node());
        return known != null && known.from.equals(member);
    }

    public boolean hasEnded(Identity member) {
        return member.equals(ended.get(member.node()));
    }

    public List<Identity> ended() {
        return List.copyOf(ended.values());
    }

    /** The member may have granted a vote in a recovery, or has won one. */
    public void voted(long term) {
        votedTerm = Math.max(votedTerm, term);
    }

    public void tickWithLeader() {
        if (farewells.isEmpty()) return;
        ledNs += clock.heartbeatNs();
        farewells.values().removeIf(farewell -> ledNs - farewell.ledAtNs > LAPSE_ELECTIONS * clock.electionNs());
        vouchers.keySet().retainAll(farewells.keySet());
    }

    /** Vouches for whoever made the report, if it can. */
    void met(RecoveryReport report) {
        Farewell farewell = farewells.get(report.node());
        if (farewell == null || farewell.from.equals(report.from())) return;
        // An earlier successor may have counted in that recovery, and this one be on a snapshot of the stopped node.
        if (hasVotedSince(farewell.end)) return;
        if (!report.isWhole() || farewell.end.isAfter(report.end()) || farewell.term > report.term()) return;
        vouchers.put(report.node(), new Voucher(farewell.from, report.from(), farewell.isToSponsor));
    }

    public boolean hasVotedSince(LogPosition end) {
        return votedTerm > Terms.of(end.epoch(), end.term());
    }

    public Testimony testimony(@Nullable Pledge pledge) {
        return new Testimony(List.copyOf(selves), List.copyOf(vouchers.values()), pledge);
    }
}
