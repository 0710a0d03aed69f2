package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.Map;
import java.util.stream.Collectors;

/** A backup holds the heap as of one instant while it was taken. So a read of a restored one is a read that took all that time. */
final class BackupReads {
    private BackupReads() {}

    /** Moves each such read to its backup's time. Its caller has the backup's name. */
    static History backdate(History history) {
        Map<String, Call> backups = history.of(LoadNames.WATCH, "online-backup").stream()
                .collect(Collectors.toMap(Call::key, backup -> backup));
        return new History(history.calls().stream()
                .map(call -> during(backups.getOrDefault(call.who(), call), call))
                .toList());
    }

    private static Call during(Call span, Call call) {
        return new Call(
                call.who(),
                call.id(),
                call.load(),
                call.op(),
                call.key(),
                call.value(),
                call.expect(),
                call.result(),
                call.outcome(),
                span.start(),
                span.end(),
                call.waited(),
                call.shard(),
                call.note());
    }
}
