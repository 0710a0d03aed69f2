package io.driftwood.node;

import io.driftwood.directory.NodeReport;
import io.driftwood.directory.Strain;
import io.driftwood.directory.TableSize;
import io.driftwood.raft.MemberStatus;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.storage.DiskBudget;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What the main loop knows of a loop: of itself as it is now, and of another as that last told it. */
interface LoopView {
    long mapVersion();

    List<MemberStatus> members();

    List<NodeReport.MemberReport> reports();

    /** Of the shards that it leads. */
    List<TableSize> tableSizes();

    Strain strain();

    /** Changes when something has that the coordinator should hear of without waiting for the next heartbeat. */
    long fingerprint();

    /** By group: the latest entry that the copy here has and knows to be committed. */
    SortedMap<Integer, LogPosition> committed();

    boolean leadsAny();

    boolean hasEntries();

    /** Whether it has no entries, and has set none aside. */
    boolean isBlank();

    /** Whether it has set aside files of which nobody knows what groups they held. */
    boolean keepsUnknownFiles();

    /** See {@link io.driftwood.storage.Storage#trouble}. */
    @Nullable
    String trouble();

    DiskBudget.Figures disk();

    LoopTimes times();

    /** A copy, which may pass to another loop. */
    default LoopView snapshot() {
        return new Snapshot(
                mapVersion(),
                reports(),
                tableSizes(),
                strain(),
                fingerprint(),
                committed(),
                leadsAny(),
                hasEntries(),
                isBlank(),
                keepsUnknownFiles(),
                trouble(),
                disk(),
                times());
    }

    record Snapshot(
            long mapVersion,
            List<NodeReport.MemberReport> reports,
            List<TableSize> tableSizes,
            Strain strain,
            long fingerprint,
            SortedMap<Integer, LogPosition> committed,
            boolean leadsAny,
            boolean hasEntries,
            boolean isBlank,
            boolean keepsUnknownFiles,
            @Nullable String trouble,
            DiskBudget.Figures disk,
            LoopTimes times)
            implements LoopView {
        @Override
        public List<MemberStatus> members() {
            return reports.stream().map(NodeReport.MemberReport::status).toList();
        }
    }
}
