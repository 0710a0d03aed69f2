package io.driftwood.node;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.platform.Loop;
import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.Disk;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one data directory of a {@link Backup} holds.
 *
 * @param place where it is, for messages
 * @param starts see {@link StartHistory}
 * @param logs those that are not empty, by group
 * @param witnessed how far its node knew any group to have got, by group
 */
public record DirectoryCopy(
        String place,
        SavedCluster owner,
        long[] starts,
        SortedMap<Integer, LogEnd> logs,
        SortedMap<Integer, LogPosition> witnessed) {
    private static final String REMEDY = ". Copy it again, or take it out of the backup";

    /** @param isWhole false while it is being refilled */
    public record LogEnd(int term, long index, Configuration configuration, boolean isWhole) {
        static final Comparator<LogEnd> ORDER = Comparator.<LogEnd>comparingInt(log -> log.configuration.epoch())
                .thenComparingInt(LogEnd::term)
                .thenComparingLong(LogEnd::index);
    }

    /**
     * @param disk which is only read
     * @throws IllegalArgumentException if it is damaged, or has never been in a cluster
     */
    public static DirectoryCopy read(String place, Disk disk, Loop still, StorageSettings settings) {
        List<Storage> all = Storage.openAll(disk, still, settings);
        Storage storage = all.getFirst();
        SavedCluster owner = SavedCluster.load(storage);
        if (owner == null || owner.identity().isNone())
            throw new IllegalArgumentException(place + " does not say which cluster it is of" + REMEDY);
        var layout = new LoopLayout(LoopCounts.ONE, all);
        SortedMap<Integer, LogEnd> logs = new TreeMap<>();
        long[] starts = StartHistory.load(storage);
        for (Storage each : all) {
            if (FoundingPlan.pending(storage) == null
                    && LogOwner.isOtherThan(owner.identity().map().cluster(), each))
                throw new IllegalArgumentException(place + " has a log of another cluster" + REMEDY);
            SortedMap<Integer, LogEnd> ends = endsIn(place, each);
            ends.keySet().removeIf(group -> all.get(layout.loopOf(group)) != each);
            logs.putAll(ends);
            // The directory is as old as the oldest of its logs.
            long[] seen = StartHistory.load(each);
            if (!ends.isEmpty())
                starts = Arrays.stream(starts)
                        .filter(start -> Arrays.stream(seen).anyMatch(one -> one == start))
                        .toArray();
        }
        SortedMap<Integer, LogPosition> witnessed = new TreeMap<>();
        CommitWitness.load(storage).forEach(commit -> witnessed.put(commit.group(), commit.position()));
        return new DirectoryCopy(place, owner, starts, logs, witnessed);
    }

    private static SortedMap<Integer, LogEnd> endsIn(String place, Storage storage) {
        if (!storage.lost().isEmpty())
            throw new IllegalArgumentException(
                    place + " is damaged: " + storage.lost().firstEntry().getValue() + REMEDY);
        if (storage.hasLostItsEnd())
            throw new IllegalArgumentException(place + " is damaged: its log has lost its end" + REMEDY);
        SortedMap<Integer, LogEnd> logs = new TreeMap<>();
        for (GroupLog group : storage.groups()) {
            var log = new RaftLog(group.id(), storage, new EntryCache(1));
            if (!log.isEmpty())
                logs.put(group.id(), new LogEnd(log.lastTerm(), log.lastIndex(), log.configuration(), log.isWhole()));
        }
        if (!logs.isEmpty() && !storage.hadHeadRecord())
            throw new IllegalArgumentException(
                    place + " is damaged: the record of where its log ends is missing" + REMEDY);
        return logs;
    }

    boolean hasRun(Identity member) {
        return Arrays.stream(starts).anyMatch(member::isOfProcess);
    }

    boolean hasWhole(int group) {
        LogEnd log = logs.get(group);
        return log != null && log.isWhole;
    }
}
