package io.driftwood.directory.coordinator;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.directory.DirectoryRecord;
import io.driftwood.raft.Group;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.wire.Milestone;
import io.driftwood.wire.Writer;
import java.util.ArrayDeque;

/**
 * One term's changes on their way into the log. A leader applies its own entries and no others, in the order that it
 * proposed them, so the next change to be applied is always the oldest one here. Each source of changes bounds itself.
 */
final class ProposalQueue {
    private static final int ENTRY_BYTES = 256 << 10;

    private record PendingRecord(DirectoryRecord record, Runnable applied) {}

    private final Group group;
    private final ArrayDeque<PendingRecord> waiting = new ArrayDeque<>();
    private final ArrayDeque<Runnable> proposed = new ArrayDeque<>();

    ProposalQueue(Group group) {
        this.group = group;
    }

    /** The task runs just after the change is applied, or never if the term ends first. */
    void commit(DirectoryRecord record, Runnable applied) {
        waiting.add(new PendingRecord(record, applied));
    }

    boolean canFlush() {
        return !waiting.isEmpty() && group.canPropose();
    }

    void flush() {
        while (canFlush()) {
            Writer entry = new Writer();
            while (!waiting.isEmpty() && entry.length() < ENTRY_BYTES) {
                PendingRecord next = waiting.remove();
                next.record.write(entry);
                proposed.add(next.applied);
            }
            group.propose(entry.array(), entry.length());
        }
    }

    void applied() {
        check(!proposed.isEmpty(), "a leader applies only what it has proposed");
        proposed.remove().run();
    }

    Milestone committed() {
        LogPosition committed = group.committed();
        return new Milestone(committed.past(), committed.index());
    }
}
