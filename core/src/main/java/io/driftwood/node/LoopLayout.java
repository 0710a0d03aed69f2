package io.driftwood.node;

import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.storage.GroupLog;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Refs;
import java.util.List;

/** Which of a node's loops, and so which log, has each group. It does not change while the node runs, so any loop may ask. */
final class LoopLayout {
    private final LoopCounts counts;
    /** By group: one more than the log that it was found in, or 0. */
    private final int[] found;

    /** @param logs just opened */
    LoopLayout(LoopCounts counts, List<Storage> logs) {
        this.counts = counts;
        found = new int
                [1
                        + logs.stream()
                                .flatMap(log -> log.groups().stream())
                                .mapToInt(GroupLog::id)
                                .max()
                                .orElse(0)];
        for (int number = 0; number < logs.size(); number++) {
            for (GroupLog stored : logs.get(number).groups()) {
                int group = stored.id();
                // Two logs have a group only if one of them is old, or was missing for a time. The other copy has taken
                // its place.
                if (found[group] == 0
                        || LogPosition.ORDER.compare(
                                        endOf(group, logs.get(number)), endOf(group, logs.get(found[group] - 1)))
                                > 0) found[group] = number + 1;
            }
        }
    }

    private static LogPosition endOf(int group, Storage storage) {
        var log = new RaftLog(group, storage, new EntryCache(1));
        LogPosition end = log.isEmpty() ? log.committed() : log.positionAt(log.lastIndex());
        log.handBack();
        return end;
    }

    /** A member stays in the log where it is, however many loops the node has now. A new one goes by its group's number. */
    int loopOf(int group) {
        if (group == Refs.DIRECTORY) return 0;
        if (group < found.length && found[group] != 0) return found[group] - 1;
        return counts.all() - counts.forShards() + group % counts.forShards();
    }
}
