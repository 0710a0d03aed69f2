package io.driftwood.directory.coordinator;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.Absences;
import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.ClusterIdentity;
import io.driftwood.directory.DirectoryRecord;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.DirectoryState;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Strain;
import io.driftwood.directory.TableSize;
import io.driftwood.directory.status.CycleProgress;
import io.driftwood.directory.status.StatusService;
import io.driftwood.directory.status.StatusSnapshot;
import io.driftwood.founding.FoundingDriver;
import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.gc.coordinator.GcCoordinator;
import io.driftwood.platform.Link;
import io.driftwood.raft.Group;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.ShardEntry;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Slowness;
import io.driftwood.wire.Writer;
import io.driftwood.wire.activity.AttemptCounts;
import io.driftwood.wire.activity.RecentAttempts;
import io.driftwood.wire.message.ConfirmJoinMessage;
import io.driftwood.wire.message.JoinMessage;
import io.driftwood.wire.message.LeaveMessage;
import io.driftwood.wire.message.RenewMessage;
import io.driftwood.wire.message.ReportedMessage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term as the coordinator. Only its {@link Absences} outlive the term: the next leader hears all else again. */
public final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final int MAX_GROUPS_NAMED = 8;

    final ProposalQueue proposals;
    private final Group group;
    private final DirectoryState state;
    private final DirectoryHost host;
    private final AwakeClock clock;
    private final NodeLiveness liveness;
    private final MapEditor editor;
    private final SilenceLog silences;
    private final LeaseManager leases;
    private final EarlyExpiry earlyExpiry;
    private final RoomMonitor room;
    private final AdminCommandHandler commands;
    private final Maintenance maintenance;
    private final StopChecks stops;
    private final SlowNodes slowNodes = new SlowNodes();
    private final StatusService statusService;
    private final AttemptWindows attempts = new AttemptWindows();
    private final FoundingDriver founding;
    private @Nullable GcCoordinator gcCoordinator;
    private List<Shortage> shortages = List.of();
    private long nextDiagnosisNs;
    private long nextComparisonNs;
    private long lastCompleted;
    private long completedAtNs;
    private int unfinished;
    private int skippedTo;
    private boolean adopting;
    private boolean hasGoneBack;
    private boolean stopped;

    Coordinator(Group group, DirectoryState state, DirectoryHost host) {
        this.group = group;
        this.state = state;
        this.host = host;
        DirectorySettings settings = host.settings();
        proposals = new ProposalQueue(group);
        clock = new AwakeClock(host.loop(), settings.heartbeatNs());
        liveness = new NodeLiveness(state.map(), clock, settings);
        editor = new MapEditor(
                state, proposals, liveness, settings, host.loop(), clock, () -> host.announce(group.term()));
        silences = new SilenceLog(state, proposals, group.term(), clock);
        leases = new LeaseManager(
                state, proposals, silences, host, clock, program -> gc().overdueNs(program), then -> gc().fence(then));
        earlyExpiry = new EarlyExpiry(state, liveness, leases, settings);
        room = new RoomMonitor(state, liveness, leases, settings.shardCapBytes());
        maintenance = new Maintenance(state, editor, clock);
        stops = new StopChecks(state, liveness, clock);
        commands = new AdminCommandHandler(state, editor, liveness, leases, host);
        statusService = new StatusService(host.loop(), this::snapshot);
        founding = new FoundingDriver(
                new FoundingRegistry(state, proposals, editor, liveness), host.routes(), host.loop());
        state.departuresKeptBoundary = false;
        host.loop().schedule(0, this::tick);
    }

    boolean isServing() {
        return gcCoordinator != null;
    }

    void stop() {
        stopped = true;
        editor.stop();
        statusService.stop();
        if (gcCoordinator != null) gcCoordinator.stop();
    }

    private void tick() {
        if (stopped) return;
        host.loop().schedule(host.settings().tickNs(), this::tick);
        boolean wasPaused = clock.tick() > SilenceLog.MIN_SILENCE_NS;
        if (gcCoordinator == null) {
            begin();
        } else {
            if (wasPaused) leases.restartAll();
            leases.expireSilent();
            if (earlyExpiry.isDue(clock.getAsLong())) earlyExpiry.tick(clock.getAsLong(), gc());
            if (clock.getAsLong() >= nextDiagnosisNs) diagnose(clock.getAsLong());
            if (clock.getAsLong() >= nextComparisonNs) compareNodes();
            attempts.tick(clock.getAsLong());
            maintenance.tick();
            stops.tick();
            founding.tick();
            editor.tick();
        }
    }

    private void diagnose(long nowNs) {
        nextDiagnosisNs =
                nowNs + 2 * host.settings().intervalNs(state.map().nodes().size());
        shortages = room.diagnose(nowNs, cycle());
    }

    private void compareNodes() {
        nextComparisonNs = clock.getAsLong() + host.settings().heartbeatNs();
        Map<Integer, Slowness> changes = slowNodes.review(state.map(), host.settings(), liveness::isHeard);
        if (changes.isEmpty()) return;
        changes.forEach((node, slowness) -> {
            if (slowness == Slowness.NONE) LOG.info("Node {} keeps up with its peers again", node);
            else LOG.warn("Node {} is much slower than its peers ({}), and is to lead nothing", node, slowness);
        });
        editor.edit(
                map -> map.withEachNode(node -> node.withSlowness(changes.getOrDefault(node.id(), node.slowness()))),
                () -> {});
    }

    /** The log must have a map, and none older than the nodes have, before anything else is put in it. */
    private void begin() {
        if (adopting) return;
        ClusterIdentity known = host.identity();

        if (known.isNone()) {
            clock.start(); // A new cluster has no node or program to misjudge.
            ClusterIdentity first = host.draftIdentity();
            if (first != null) adopt(first);
        } else if (state.identity().isNone() && known.map().ancestry().isFounding()) {
            adopt(known);
        } else if (known.map().version() > state.map().version()) {
            // F6. Its log has gone back in time, and may not list every shard. A cycle would free what only those lead
            // to.
            if (!hasGoneBack)
                LOG.error(
                        "The directory has GONE BACK IN TIME: a node has a later map than its log. It does not serve. See 'Two pasts' in docs/operating/recovery.md");
            hasGoneBack = true;
        } else {
            serve();
        }
    }

    private void adopt(ClusterIdentity identity) {
        adopting = true;

        proposals.commit(new DirectoryRecord.AdoptCluster(identity), this::serve);
    }

    private void serve() {
        LOG.info("Node {} is the coordinator in term {}", host.node(), group.term());
        clock.start();
        editor.mapChanged();
        gcCoordinator = host.startCycles(new CycleRegistry());
    }

    private GcCoordinator gc() {
        return Objects.requireNonNull(gcCoordinator);
    }

    public long term() {
        return group.term();
    }

    public void heartbeat(NodeReport report, List<TableSize> tables, Strain strain) {
        editor.heard(report, tables);
        slowNodes.heard(report, strain);
    }

    public Absences absences() {
        return new Absences(term(), 0, liveness.absentees());
    }

    public void inherit(Absences earlier) {
        if (earlier.term() >= term()) return;
        liveness.inherit(earlier);
        // That coordinator may have served until its next news was due.
        long intervalNs = host.settings().intervalNs(state.map().nodes().size());
        silences.follow(earlier.term(), earlier.ageNs() - intervalNs);
    }

    /** R2. A deposed coordinator's map could lack a shard. */
    public void confirmMap(Consumer<ClusterMap> latest) {
        group.confirm(() -> latest.accept(state.map()));
    }

    public StopChecks stops() {
        return stops;
    }

    /** The first few groups that one more stop would halt. Null unless that process is the one last heard as that node. */
    public int @Nullable [] groupsShortOfVoters(int node, long incarnation) {
        if (liveness.incarnation(node) != incarnation) return null;
        return state.map()
                .groups()
                .filter(each -> each.open() && !liveness.hasAllVotersUp(each))
                .limit(MAX_GROUPS_NAMED)
                .mapToInt(ClusterMap.ShardEntry::id)
                .toArray();
    }

    /** Those that have had the time to report, and have not. */
    public List<ClusterMap.NodeEntry> silentNodes() {
        long silenceNs = host.settings().silenceNs(state.map().nodes().size());
        return state.map().nodes().stream()
                .filter(node -> liveness.silentNs(node.id()) >= silenceNs)
                .toList();
    }

    public FoundingDriver founding() {
        return founding;
    }

    private boolean isFounding() {
        return state.map().ancestry().isFounding();
    }

    /** A program that comes during a founding gets no answer, and so waits as it would for an election. */
    public void join(Link from, JoinMessage join) {
        if (!isFounding()) leases.join(from, join);
    }

    /** Takes a frame whose program and key have been checked. */
    public void fromProgram(MessageType type, int program, Link from, Reader body) {
        if (!leases.heard(program, from)) return;
        switch (type) {
            case RENEW -> {
                leases.renew(program, from, RenewMessage.read(body).handles(), shortages);
                if (body.hasMore())
                    attempts.add(program, AttemptCounts.read(body).checked(), clock.getAsLong());
            }
            case CONFIRM_JOIN ->
                leases.confirm(program, from, ConfirmJoinMessage.read(body).leaseMs());
            case LEAVE -> leases.leave(program, from, LeaveMessage.read(body));
            case REPORTED -> gc().reported(program, ReportedMessage.read(body));
            default -> throw new MalformedException(type + " is not for the directory");
        }
    }

    public void handle(AdminRequest request) {
        commands.askers.add(request.from());
        switch (request.command()) {
            case STATUS, NODE_STATUS, PROGRAMS -> statusService.handle(request);
            case COLLECT -> {
                gc().hurry();

                request.answerText("A cycle will start soon. The latest to begin was number "
                        + state.cycles().begun() + ".");
            }
            case FOUNDING -> request.answer(founding.report()::write);
            case EVICT -> commands.evict(request);
            case DRAIN -> commands.drain(request, true);
            case UNDRAIN -> commands.drain(request, false);
            case MAINTENANCE -> commands.maintain(request, maintenance);
            case SAFE_TO_STOP -> commands.checkStop(request, stops);
            case FINISH_UPGRADE -> commands.finishUpgrade(request);
            case RELEASE_HELD -> commands.releaseHeld(request);
            case FORGET -> commands.forget(request);
            case RECOVER -> commands.recover(request);
            case FOUND -> request.refuse("That is a command for a seed.");
            case SALVAGE -> request.refuse("That is a question for each node.");
            case ATTEMPTS -> request.answer(out -> out.list(attempts.totals().recent(), RecentAttempts::write));
            case ROOTS, REFERRERS, OBJECT, SAMPLE, USAGE, HELD, HELD_TICKET, BACKUP ->
                request.refuse("That is a question for a shard.");
        }
    }

    public CycleStatus cycle() {
        return gc().status();
    }

    public StatusSnapshot snapshot() {
        return new StatusSnapshot(
                host.node(),
                state.map(),
                liveness.snapshot(),
                host.settings(),
                editor.isEditing(),
                state.cycles(),
                cycle(),
                new CycleProgress(
                        state.boundary(), lastCompleted, unfinished, (clock.getAsLong() - completedAtNs) / 1_000_000),
                shortages,
                leases.list(),
                leases.hasFullToken(),
                attempts.totals());
    }

    /** What the collector's coordinator may know and do. */
    private final class CycleRegistry implements DirectoryView {
        @Override
        public int protocol() {
            return state.map().protocol();
        }

        @Override
        public int[] openShards() {
            // The collector is shown no shard until the founding has ended, so it neither polls nor begins a cycle.
            if (isFounding()) return new int[0];
            return state.map().shards().stream()
                    .filter(ShardEntry::open)
                    .mapToInt(ShardEntry::id)
                    .toArray();
        }

        /** Only those that every founder has on its disk: from then on a founder's loss is an ordinary failure. */
        @Override
        public int[] openingShards() {
            if (isFounding()) return new int[0];
            return state.map().shards().stream()
                    .filter(shard -> !shard.open() && liveness.isSettled(shard))
                    .mapToInt(ShardEntry::id)
                    .toArray();
        }

        @Override
        public ExpiredPrograms programs() {
            return state.programs.fence();
        }

        @Override
        public void skipPrograms(int highestSeen) {
            if (highestSeen <= Math.max(skippedTo, state.programs.highest())) return;
            skippedTo = ExpiredPrograms.pastLostIds(highestSeen);
            LOG.warn("A shard knows of programs up to {}, which a lost entry admitted. They are expired", highestSeen);
            proposals.commit(new DirectoryRecord.SkipPrograms(skippedTo), () -> {});
        }

        @Override
        public void confirm(Runnable task) {
            group.confirm(task);
        }

        @Override
        public void open(int[] shards, Runnable done) {
            int[] ids = Arrays.stream(shards).sorted().toArray();
            editor.edit(map -> opened(map, ids), done);
        }

        private static ClusterMap opened(ClusterMap map, int[] ids) {
            List<ShardEntry> shards = map.shards().stream()
                    .map(shard -> shard.open() || Arrays.binarySearch(ids, shard.id()) < 0
                            ? shard
                            : new ShardEntry(shard.id(), shard.nodes(), true, shard.limitBytes()))
                    .toList();
            return map.withShards(shards, map.highestShard());
        }

        @Override
        public void beginCycle(long highestSeen, OutageBoundary boundary, LongConsumer begun) {
            if (highestSeen > state.cycles().begun())
                proposals.commit(new DirectoryRecord.SkipCycles(highestSeen), () -> {});
            unfinished++;
            room.cycleBegun(clock.getAsLong());
            proposals.commit(
                    new DirectoryRecord.BeginCycle(boundary),
                    () -> begun.accept(state.cycles().begun()));
        }

        @Override
        public boolean departuresKeptBoundary() {
            return state.departuresKeptBoundary;
        }

        @Override
        public void forgetDepartures() {
            state.departuresKeptBoundary = true;
        }

        @Override
        public OutageBoundary inheritedBoundary() {
            return state.inheritedBoundary();
        }

        @Override
        public long latestCycle() {
            return state.cycles().begun();
        }

        @Override
        public int[] awaitedReports() {
            return state.awaitedReports();
        }

        @Override
        public void awaitReports(int[] programs, Runnable done) {
            proposals.commit(new DirectoryRecord.AwaitReports(programs), done);
        }

        @Override
        public void completeCycle(long cycle, boolean full, long tookMs) {
            check(cycle > lastCompleted && cycle <= state.cycles().begun(), "cycles are completed once, and in order");
            lastCompleted = cycle;
            completedAtNs = clock.getAsLong();
            unfinished = 0;
            room.cycleCompleted(completedAtNs, full, gc().keptBytes());
            proposals.commit(new DirectoryRecord.CompleteCycle(cycle, full, tookMs), () -> {});
        }

        @Override
        public void sendToProgram(int program, Writer frame) {
            leases.send(program, frame);
        }

        @Override
        public long silenceNs(int program) {
            return leases.silenceNs(program);
        }
    }
}
