package io.driftwood.directory;

import io.driftwood.directory.NodeReport.MemberReport;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.MemberStatus.Role;
import io.driftwood.raft.SmallerCopy;
import io.driftwood.routing.Detour;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.DiskStats;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A failure detector with fixed timeouts: the latest report from each node, and how long ago it came. It starts empty in
 * each term, but for the absences that it {@link #inherit inherits}.
 */
public final class NodeLiveness implements NodeObservations {
    /** How many grace periods to wait when so many nodes are silent that the fault is more likely the network's. */
    private static final int MASS_SILENCE_GRACE_PERIODS = 10;

    /** A late heartbeat may follow that of a restart, but not so often. */
    private static final int RETURNS_OF_A_TWIN = 4;

    private static final int LEADERLESS_SILENCES = 2;

    private final LongSupplier clockNs;
    private final DirectorySettings settings;
    private final Map<Integer, LastHeartbeat> nodes = new HashMap<>();
    private final Map<Integer, List<MemberReport>> groups = new HashMap<>();
    private final Map<Integer, RequestRate> rates = new HashMap<>();

    /** By group: when a member last said that it had a leader. For any other, that is when this began to listen. */
    private final Map<Integer, Long> ledAtNs = new HashMap<>();

    private long startedAtNs;
    private long silentAfterNs;
    private boolean massSilence;

    /** When the absences that it has inherited were observed, by its own clock. */
    private long inheritedAtNs = Long.MIN_VALUE;

    private static final class LastHeartbeat {
        @Nullable
        NodeReport report;

        List<TableSize> tables = List.of();

        /** By group: since when it has had no room for a copy. */
        Map<Integer, Long> refusedAtNs = Map.of();

        long atNs;
        long writableAtNs;
        boolean hasBeenWell;
        /** For how long it had been absent by {@link #writableAtNs}, under earlier coordinators. */
        long inheritedNs;

        boolean declaredDead;
        boolean isInMaintenance;
        /** The process that has said that it is about to stop, or 0. */
        long stopping;

        /** The process that was heard before the latest; how often such a one has spoken again, and when last. */
        long displaced;

        int returns;
        long returnedAtNs;

        LastHeartbeat copy() {
            LastHeartbeat copy = new LastHeartbeat();
            copy.report = report;
            copy.tables = tables;
            copy.refusedAtNs = refusedAtNs;
            copy.atNs = atNs;
            copy.writableAtNs = writableAtNs;
            copy.inheritedNs = inheritedNs;
            copy.declaredDead = declaredDead;
            copy.isInMaintenance = isInMaintenance;
            copy.stopping = stopping;
            copy.returns = returns;
            copy.returnedAtNs = returnedAtNs;
            return copy;
        }
    }

    /** A snapshot in which the nodes that made these reports are up, and the rest are silent. */
    public static NodeLiveness of(ClusterMap map, Collection<NodeReport> reports, DirectorySettings settings) {
        NodeLiveness liveness = new NodeLiveness(map, () -> 0, settings);
        for (LastHeartbeat heard : liveness.nodes.values()) heard.atNs -= liveness.silentAfterNs;
        reports.forEach(liveness::record);
        // It has only this one look to go by.
        liveness.ledAtNs.clear();
        liveness.startedAtNs -= LEADERLESS_SILENCES * liveness.silentAfterNs;
        return liveness;
    }

    public NodeLiveness(ClusterMap map, LongSupplier clockNs, DirectorySettings settings) {
        this.clockNs = clockNs;
        this.settings = settings;
        startedAtNs = clockNs.getAsLong();
        track(map);
    }

    private NodeLiveness(NodeLiveness live, long nowNs) {
        clockNs = () -> nowNs;
        settings = live.settings;
        silentAfterNs = live.silentAfterNs;
        massSilence = live.massSilence;
        for (var node : live.nodes.entrySet())
            nodes.put(node.getKey(), node.getValue().copy());
        for (var group : live.groups.entrySet()) groups.put(group.getKey(), List.copyOf(group.getValue()));
        rates.putAll(live.rates);
        ledAtNs.putAll(live.ledAtNs);
        startedAtNs = live.startedAtNs;
    }

    /** A copy in which time stands still, for another thread to read. */
    public NodeLiveness snapshot() {
        return new NodeLiveness(this, clockNs.getAsLong());
    }

    /** Starts to expect the map's nodes, and forgets any other. */
    public void track(ClusterMap map) {
        silentAfterNs = settings.silenceNs(map.nodes().size());
        Map<Integer, LastHeartbeat> before = new HashMap<>(nodes);
        for (NodeEntry node : map.nodes()) {
            if (before.remove(node.id()) != null) continue;
            LastHeartbeat heard = new LastHeartbeat();
            heard.atNs = clockNs.getAsLong();
            heard.writableAtNs = heard.atNs;
            nodes.put(node.id(), heard);
        }
        for (NodeEntry node : map.nodes())
            Objects.requireNonNull(nodes.get(node.id())).isInMaintenance = node.maintenanceMs() > 0;
        before.forEach((id, heard) -> {
            unlist(heard);
            nodes.remove(id);
        });
    }

    public void record(NodeReport report) {
        record(report, List.of());
    }

    public void record(NodeReport report, List<TableSize> tables) {
        LastHeartbeat heard = nodes.get(report.node().id());
        if (heard == null) return;
        NodeReport last = heard.report;
        if (last != null && last.incarnation() == report.incarnation() && last.uptimeNs() > report.uptimeNs()) return;
        if (last != null && last.incarnation() != report.incarnation()) noteOtherProcess(heard, last, report);
        unlist(heard);
        heard.report = report;
        heard.declaredDead = false;
        heard.atNs = clockNs.getAsLong();
        heard.tables = tables;
        heard.refusedAtNs = refusals(report, heard);
        if (report.diskProblem().isEmpty()) {
            heard.writableAtNs = heard.atNs;
            heard.hasBeenWell = true;
            heard.inheritedNs = 0;
        }
        for (MemberReport member : report.members()) {
            int group = member.status().group();
            groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(member);
            if (member.status().leader() != 0) ledAtNs.put(group, heard.atNs);
            if (member.status().role() == Role.LEADER)
                rates.put(group, rates.getOrDefault(group, RequestRate.UNKNOWN).after(report, member));
        }
    }

    private static Map<Integer, Long> refusals(NodeReport report, LastHeartbeat heard) {
        Map<Integer, Long> atNs = new HashMap<>();
        for (MemberReport member : report.members()) {
            int group = member.status().group();
            if (member.status().lacksRoomForCopy()) atNs.put(group, heard.refusedAtNs.getOrDefault(group, heard.atNs));
        }
        return atNs;
    }

    /**
     * Counts on from the latest of the accounts that it is given. Nobody was listening between the two terms, so at most
     * one grace period of that time counts.
     */
    public void inherit(Absences earlier) {
        long atNs = clockNs.getAsLong() - earlier.ageNs();
        if (atNs <= inheritedAtNs) return;
        inheritedAtNs = atNs;
        for (LastHeartbeat heard : nodes.values()) heard.inheritedNs = 0;
        for (Absences.Absentee absentee : earlier.nodes()) {
            LastHeartbeat heard = nodes.get(absentee.node());
            if (heard != null && !heard.hasBeenWell)
                heard.inheritedNs = absentee.forNs() + Math.clamp(heard.writableAtNs - atNs, 0, settings.graceNs());
        }
    }

    public List<Absences.Absentee> absentees() {
        long nowNs = clockNs.getAsLong();
        List<Absences.Absentee> absent = new ArrayList<>();
        nodes.forEach((node, heard) -> {
            long forNs = nowNs - heard.writableAtNs + heard.inheritedNs;
            if (forNs >= silentAfterNs) absent.add(new Absences.Absentee(node, forNs));
        });
        return absent;
    }

    /** What is inherited counts only once the node has had the time to find this coordinator. */
    private long absentNs(LastHeartbeat heard) {
        long ownNs = clockNs.getAsLong() - heard.writableAtNs;
        return ownNs < silentAfterNs ? ownNs : ownNs + heard.inheritedNs;
    }

    private void noteOtherProcess(LastHeartbeat heard, NodeReport last, NodeReport next) {
        heard.returns = next.incarnation() == heard.displaced ? heard.returns + 1 : 0;
        heard.returnedAtNs = clockNs.getAsLong();
        heard.displaced = last.incarnation();
    }

    /** Whether two processes are reporting in turn as this node. */
    public boolean hasTwin(int node) {
        LastHeartbeat heard = nodes.get(node);
        return heard != null
                && heard.returns >= RETURNS_OF_A_TWIN
                && clockNs.getAsLong() - heard.returnedAtNs < silentAfterNs;
    }

    /** Ends a silent node's grace period, on an operator's word. Its next report, if any, takes that back. */
    public void declareDead(int node) {
        LastHeartbeat heard = nodes.get(node);
        if (heard != null) heard.declaredDead = true;
    }

    private void unlist(LastHeartbeat heard) {
        if (heard.report == null) return;
        for (MemberReport member : heard.report.members()) {
            List<MemberReport> listed = groups.get(member.status().group());
            if (listed != null) listed.removeIf(other -> other == member);
        }
    }

    /** Looks for mass silence: more than a quarter of the nodes that hold something, and more than two. */
    public void detectMassSilence(ClusterMap map) {
        BitSet holders = new BitSet();
        for (ShardEntry shard : map.shards()) {
            for (int node : shard.nodes()) holders.set(node);
        }
        for (NodeEntry node : map.nodes()) if (node.maintenanceMs() > 0) holders.clear(node.id());
        long silent =
                holders.stream().filter(node -> silentNs(node) >= silentAfterNs).count();
        massSilence = silent > Math.max(2, holders.cardinality() / 4);
    }

    public boolean isMassSilence() {
        return massSilence;
    }

    public long graceNs() {
        int periods = massSilence ? MASS_SILENCE_GRACE_PERIODS : 1;
        return Math.min(settings.graceNs(), Long.MAX_VALUE / periods) * periods;
    }

    @Nullable
    public NodeReport report(int node) {
        LastHeartbeat heard = nodes.get(node);
        return heard == null ? null : heard.report;
    }

    public long silentNs(int node) {
        LastHeartbeat heard = nodes.get(node);
        return heard == null ? 0 : clockNs.getAsLong() - heard.atNs;
    }

    /** Whether it has reported lately, well or not. */
    public boolean isHeard(int node) {
        return report(node) != null && silentNs(node) < silentAfterNs;
    }

    /** Whether two nodes are running, and the link between them is known to be silent. */
    public boolean isLinkDown(int one, int other) {
        List<Integer> there = relays(one, other);
        List<Integer> back = relays(other, one);
        // That one of them has had no answer may only mean that the other has been paused, or has just restarted.
        return (!there.isEmpty() && !back.isEmpty())
                || Stream.concat(there.stream(), back.stream()).anyMatch(relay -> relay != Detour.NO_RELAY);
    }

    /** Whether either of two nodes lacks an answer on the link between them. The other may be too new to know. */
    public boolean isLinkInDoubt(int one, int other) {
        return !doubts(one, other).isEmpty() || !doubts(other, one).isEmpty();
    }

    private List<Integer> relays(int node, int party) {
        return doubts(node, party).stream()
                .filter(relay -> relay != Detour.UNPROVEN)
                .toList();
    }

    private List<Integer> doubts(int node, int party) {
        NodeReport report = report(node);
        if (report == null || !isHeard(node)) return List.of();
        return report.detours().stream()
                .filter(detour -> detour.party() == party)
                .map(Detour::relay)
                .toList();
    }

    /** Whether every node has reported, or has had the time to. */
    public boolean isComplete() {
        long now = clockNs.getAsLong();
        return nodes.values().stream().allMatch(heard -> heard.report != null || now - heard.atNs >= silentAfterNs);
    }

    /** Whether every node that is heard has shown that it outlived this version of the map. */
    public boolean haveAllSeen(long mapVersion) {
        for (var node : nodes.entrySet()) {
            NodeReport report = node.getValue().report;
            if (report != null && report.mapVersion() < mapVersion && isHeard(node.getKey())) return false;
        }
        return true;
    }

    /** Every member of the group that any node has reported, silent nodes included. */
    public List<MemberReport> members(int group) {
        return groups.getOrDefault(group, List.of());
    }

    /** The member that has claimed to lead in the latest term, unless its node has gone silent. */
    @Nullable
    public MemberReport leader(ShardEntry group) {
        MemberReport leader = null;
        for (MemberReport member : members(group.id())) {
            if (member.status().role() != Role.LEADER || member.status().epoch() < group.epoch()) continue;
            if (leader == null || member.status().term() > leader.status().term()) leader = member;
        }
        return leader != null && isHeard(leader.node()) ? leader : null;
    }

    /**
     * The node that leads the group, or 0. A leader that is not heard itself may be serving all the same, and then its
     * followers say so: each forgets its leader within an election timeout of last hearing from it.
     */
    public int leaderNode(ShardEntry group) {
        MemberReport leader = leader(group);
        if (leader != null) return leader.node();
        List<MemberStatus> heard = members(group.id()).stream()
                .filter(member -> isHeard(member.node()) && member.status().epoch() >= group.epoch())
                .map(MemberReport::status)
                .toList();
        long term = heard.stream().mapToLong(MemberStatus::term).max().orElse(0);
        for (MemberStatus member : heard) {
            if (member.term() == term && member.leader() != 0 && !isHeard(member.leader())) return member.leader();
        }
        return 0;
    }

    /** Whether it has not been said to have a leader for longer than a hand-over takes, or one that is cut off takes to step down. */
    public boolean isLongLeaderless(int group) {
        return clockNs.getAsLong() - ledAtNs.getOrDefault(group, startedAtNs) >= LEADERLESS_SILENCES * silentAfterNs;
    }

    @Override
    public boolean isLeaderless(ShardEntry shard) {
        List<MemberReport> heard = members(shard.id()).stream()
                .filter(member -> isHeard(member.node()))
                .toList();
        return !heard.isEmpty()
                && heard.stream().allMatch(member -> member.status().leader() == 0);
    }

    /** Whether its leader says that it has just the members that the map names, all caught up. */
    public boolean isSettled(ShardEntry group) {
        MemberReport leader = leader(group);
        if (leader == null || !leader.status().settled()) return false;
        List<Integer> voters = leader.status().voters();
        return voters.size() == group.nodes().length && voters.stream().allMatch(group::isOn);
    }

    /** Whether it has three voters or more by its leader's account, and each is up and votes by its own. */
    public boolean hasAllVotersUp(ShardEntry group) {
        MemberReport leader = leader(group);
        if (leader == null) return false;
        List<Integer> voters = leader.status().voters();
        long voting = members(group.id()).stream()
                .filter(member -> voters.contains(member.node()) && stateOf(member.node()) == Liveness.UP)
                .map(member -> member.status().role())
                .filter(role -> role == Role.LEADER || role == Role.FOLLOWER)
                .count();
        return voting == voters.size() && voting >= DirectorySettings.REPLICATION_FACTOR;
    }

    /** Whether the map puts a member on the node, or some group has not yet got by without the one that it had there. */
    public boolean isNeeded(int node, ClusterMap map) {
        return isNeeded(node, map.directoryGroup()) || map.shards().stream().anyMatch(shard -> isNeeded(node, shard));
    }

    /** That no report names the node proves nothing: a member that restarts is dropped before it is replaced (R8). */
    private boolean isNeeded(int node, ShardEntry group) {
        if (group.isOn(node)) return true;
        MemberReport leader = leader(group);
        List<MemberReport> members = members(group.id());
        List<MemberReport> believed = leader == null ? members : List.of(leader);
        if (believed.stream().anyMatch(member -> member.status().members().contains(node))) return true;
        boolean hadCopy = members.stream()
                .anyMatch(member -> member.node() == node && member.status().lastIndex() > 0);
        // A node deletes its copy only once the group is whole without it.
        if (isHeard(node)) return hadCopy;
        if (!group.open() || (report(node) != null && !hadCopy)) return false;
        return believed.stream().map(MemberReport::status).noneMatch(member -> hasAllVoters(member, group));
    }

    private static boolean hasAllVoters(MemberStatus member, ShardEntry group) {
        return member.epoch() >= group.epoch()
                && member.voters().stream().filter(group::isOn).count() == group.nodes().length;
    }

    @Override
    public Liveness stateOf(int node) {
        LastHeartbeat heard = nodes.get(node);
        if (heard == null) return Liveness.SUSPECT;
        if (heard.declaredDead) return Liveness.DEAD;
        // A node that can't write acknowledges nothing, so for its groups it might as well be silent.
        if (!heard.isInMaintenance && absentNs(heard) >= graceNs()) return Liveness.DEAD;
        boolean well = heard.report != null && heard.report.diskProblem().isEmpty();
        return well && isHeard(node) ? Liveness.UP : Liveness.SUSPECT;
    }

    @Override
    public boolean isAbsent(int node) {
        return isAbsentFor(node, silentAfterNs);
    }

    @Override
    public boolean isLongAbsent(int node) {
        return isAbsentFor(node, settings.graceNs());
    }

    @Override
    public boolean isGone(int node) {
        LastHeartbeat heard = nodes.get(node);
        return heard != null && heard.declaredDead;
    }

    private boolean isAbsentFor(int node, long ns) {
        LastHeartbeat heard = nodes.get(node);
        return heard == null || heard.declaredDead || absentNs(heard) >= ns;
    }

    public void noteStopping(int node, long incarnation) {
        LastHeartbeat heard = nodes.get(node);
        if (heard != null) heard.stopping = incarnation;
    }

    @Override
    public boolean isStopping(int node) {
        LastHeartbeat heard = nodes.get(node);
        return heard != null && isHeard(node) && heard.stopping == incarnation(node);
    }

    @Override
    public int loopsForShards(int node) {
        NodeReport report = report(node);
        return report == null ? 1 : report.loopsForShards();
    }

    @Override
    public long incarnation(int node) {
        NodeReport report = report(node);
        return report == null ? 0 : report.incarnation();
    }

    @Override
    public int[] voters(ShardEntry group) {
        MemberReport leader = leader(group);
        int[] voters = new int[leader == null ? 0 : leader.status().voters().size()];
        for (int i = 0; leader != null && i < voters.length; i++)
            voters[i] = leader.status().voters().get(i);
        return voters;
    }

    /** The member whose counts to believe: the one that has applied the most. */
    @Nullable
    public MemberReport mostAdvanced(int group) {
        MemberReport furthest = null;
        for (MemberReport member : members(group)) {
            if (furthest == null || isAhead(member, furthest)) furthest = member;
        }
        return furthest;
    }

    private static boolean isAhead(MemberReport one, MemberReport other) {
        if (one.status().epoch() != other.status().epoch())
            return one.status().epoch() > other.status().epoch();
        return one.status().appliedIndex() > other.status().appliedIndex();
    }

    @Override
    public long requestsPerSecond(int shard) {
        return rates.getOrDefault(shard, RequestRate.UNKNOWN).perSecond();
    }

    @Override
    public long limitBytes(ShardEntry shard) {
        MemberReport leader = leader(shard);
        return leader == null ? shard.limitBytes() : leader.limitBytes();
    }

    @Override
    public long bytes(int shard) {
        MemberReport furthest = mostAdvanced(shard);
        return furthest == null ? 0 : furthest.stats().bytes();
    }

    @Override
    public long objects(int shard) {
        MemberReport furthest = mostAdvanced(shard);
        return furthest == null ? 0 : furthest.stats().objects();
    }

    @Override
    public long tableBytes(ShardEntry shard) {
        MemberReport leader = leader(shard);
        LastHeartbeat heard = leader == null ? null : nodes.get(leader.node());
        if (heard == null) return 0;
        return heard.tables.stream()
                .filter(size -> size.shard() == shard.id())
                .mapToLong(TableSize::bytes)
                .sum();
    }

    @Override
    public long tableRoomBytes(NodeEntry node) {
        return settings.tableBytesOfNode(node.memoryLimitBytes());
    }

    @Override
    public @Nullable DiskStats disk(int node) {
        NodeReport report = report(node);
        return report == null || report.disk().equals(DiskStats.NONE) ? null : report.disk();
    }

    @Override
    public boolean hasRefused(int node, int group) {
        LastHeartbeat heard = nodes.get(node);
        return heard != null && heard.atNs - heard.refusedAtNs.getOrDefault(group, heard.atNs) >= settings.graceNs();
    }

    @Override
    public boolean needsSmallerCopy(int node, int shard) {
        NodeReport report = report(node);
        if (report == null || !isHeard(node) || !SmallerCopy.couldEnd(report.diskProblem())) return false;
        return members(shard).stream()
                .anyMatch(member -> member.node() == node
                        && SmallerCopy.isWorthSending(member.stats().bytes(), bytes(shard)));
    }
}
