package io.driftwood.directory;

import io.driftwood.gc.coordinator.DirectoryView;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.FoundingProgress;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.HashMap;
import java.util.Map;

/** The directory's replicated state, and what each {@link DirectoryRecord} does to it. */
public final class DirectoryState {

    private static final int HANDOVER_SINCE_PROTOCOL = 10;

    public final ProgramTable programs = new ProgramTable();
    private ClusterIdentity identity = ClusterIdentity.NONE;
    private CycleCounts cycles = CycleCounts.NONE;
    private FoundingProgress founding = FoundingProgress.START;
    private OutageBoundary boundary = OutageBoundary.NONE;
    private CycleHandover handover = CycleHandover.NONE;

    /** Not replicated: it is only asked about departures within one term (Q4). */
    public boolean departuresKeptBoundary;

    /** By program. No checkpoint has them: they are logged again each second, and to forget one only lengthens a lease (T3). */
    public final Map<Integer, Long> silencesNs = new HashMap<>();

    /** That of the coordinator that logged them. */
    public long silencesTerm;

    public ClusterIdentity identity() {
        return identity;
    }

    public ClusterMap map() {
        return identity.map();
    }

    public FoundingProgress founding() {
        return founding;
    }

    public CycleCounts cycles() {
        return cycles;
    }

    public OutageBoundary boundary() {
        return boundary;
    }

    private boolean handsCyclesOver() {
        return map().protocol() >= HANDOVER_SINCE_PROTOCOL;
    }

    /** Q7. A second cycle begins under a boundary only once the one that opened it has ended everywhere. */
    public OutageBoundary inheritedBoundary() {
        return handover.isBoundaryKept() && cycles.begun() > boundary.id() ? boundary : OutageBoundary.NONE;
    }

    /** Q6: none unless a new coordinator may go on with the latest cycle. */
    public int[] awaitedReports() {
        return handover.awaited();
    }

    public void apply(DirectoryRecord record) {
        switch (record) {
            case DirectoryRecord.AdoptCluster(ClusterIdentity next) -> identity = next;
            case DirectoryRecord.SetMap(ClusterMap map) -> {
                Invariants.check(map.version() == map().version() + 1, "each map is made from the one before");
                identity = new ClusterIdentity(identity.secret(), map);
            }
            case DirectoryRecord.AddProgram(long nonce, String name, int token, int newestProtocol, LeaseRange lease) ->
                programs.join(nonce, name, token, newestProtocol, lease);
            case DirectoryRecord.SetLease(int program, LeaseRange lease) -> programs.setLease(program, lease);
            case DirectoryRecord.ExpireProgram(int program, long named) -> expire(program, named);
            case DirectoryRecord.BeginCycle(OutageBoundary next) -> {
                cycles = cycles.begin(cycles.begun() + 1);
                boundary = next.id() == DirectoryView.NEW_BOUNDARY
                        ? new OutageBoundary(cycles.begun(), next.absentShards(), next.absentPrograms())
                        : next;
                boolean isKept = next.id() == DirectoryView.NEW_BOUNDARY
                        ? handsCyclesOver()
                        : !next.isNone() && handover.isBoundaryKept();
                handover = new CycleHandover(isKept, new int[0]);
            }
            case DirectoryRecord.AwaitReports(int[] awaited) ->
                handover = new CycleHandover(handover.isBoundaryKept(), awaited);
            case DirectoryRecord.SkipCycles(long cycle) -> skipCycles(cycle);
            case DirectoryRecord.AdvanceFounding(FoundingProgress next) -> {
                founding = next;
                // The shards have fenced those programs for good, and follow only cycles with higher numbers.
                programs.skipTo(next.findings().highestProgram());
                skipCycles(next.findings().highestCycle());
            }
            case DirectoryRecord.SetSilences(long term, var silences) -> {
                silencesTerm = term;
                silencesNs.clear();
                silences.forEach(silence -> silencesNs.put(silence.program(), silence.forNs()));
            }
            case DirectoryRecord.SkipPrograms(int program) -> {
                programs.skipTo(program);
                handover = CycleHandover.NONE;
            }
            case DirectoryRecord.CompleteCycle(long cycle, boolean full, long tookMs) ->
                cycles = cycles.complete(cycle, full, tookMs);
        }
    }

    private void skipCycles(long highest) {
        cycles = cycles.begin(Math.max(cycles.begun(), highest));
        handover = CycleHandover.NONE;
    }

    private void expire(int program, long namedBoundary) {
        if (!programs.expire(program) || boundary.lacksProgram(program)) return;
        if (!boundary.isNone() && namedBoundary == boundary.id()) return;
        departuresKeptBoundary = false;
        handover = new CycleHandover(false, handover.awaited());
    }

    public void write(Writer out) {
        identity.write(out);
        cycles.write(out);
        boundary.write(out);
        founding.write(out);
        programs.write(out);
        // There is none before version 10 of the protocol.
        if (!handover.isNone()) handover.write(out);
    }

    public void restore(Reader in) {
        identity = ClusterIdentity.read(in);
        cycles = CycleCounts.read(in);
        boundary = OutageBoundary.read(in);
        founding = FoundingProgress.read(in);
        programs.restore(in);
        handover = in.hasMore() ? CycleHandover.read(in) : CycleHandover.NONE;
        silencesNs.clear();
    }
}
