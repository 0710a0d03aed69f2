package io.driftwood.torture.load;

import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import io.driftwood.wire.ClusterStatus;
import java.util.List;

/**
 * Writes down when a program's process could reach a coordinator, whether that listed it, and if it expired. It listens to
 * the poller, which has connections of its own, so it does nothing to help the program keep its lease.
 */
final class LeaseObserver {
    private static final long PERIOD_MS = 150;

    private final RecordingSession session;
    private final List<Recorder> records;
    private final int program;
    private final List<Recorder.Entry> life;

    /** @param dialledUs when it began to connect, since its lease may have begun long before it heard so */
    LeaseObserver(RecordingSession session, List<Recorder> records, long dialledUs) {
        this.session = session;
        this.records = records;
        program = session.heap.programId();
        life = begin("life").stream().map(line -> line.since(dialledUs)).toList();
    }

    void start(StatusPoller poller) {
        session.beforeExpiry(() -> life.forEach(line -> line.end(CallOutcome.EXPIRED, 0)));
        session.start(() -> {
            for (; session.isRunning(); Clock.sleepMs(PERIOD_MS)) {
                long askedUs = session.recorder().clock().nowUs();
                poller.await(_ -> true, PERIOD_MS * 4).ifPresent(status -> {
                    for (Recorder.Entry line : begin(lists(status) ? "contact" : "unlisted"))
                        line.since(askedUs).done(status.directory().term());
                });
            }
        });
    }

    private boolean lists(ClusterStatus status) {
        return status.programs().stream().anyMatch(listed -> listed.id() == program);
    }

    private List<Recorder.Entry> begin(String op) {
        return records.stream()
                .map(record -> record.begin(LoadNames.LEASE, op, Integer.toString(program)))
                .toList();
    }
}
