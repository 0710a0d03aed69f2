package io.driftwood.torture.check;

import io.driftwood.torture.record.Call;
import io.driftwood.torture.record.CallOutcome;
import io.driftwood.torture.record.History;
import io.driftwood.torture.record.LoadNames;
import java.util.ArrayList;
import java.util.List;

/**
 * A restore forks history. One branch runs from the backup to the restore, and is thrown away. The other goes on from the
 * backup as if the first had never been. Each must be right by itself.
 */
final class RestoreBranches {
    private RestoreBranches() {}

    static List<History> of(History history) {
        List<Call> restores = history.of(LoadNames.WATCH, "restore");
        if (restores.isEmpty()) return List.of(history);
        // No node runs during either of these, and no program during the restore.
        long backupUs = history.of(LoadNames.WATCH, "backup").getFirst().end();
        long restoreUs = restores.getFirst().start();
        List<Call> abandoned = new ArrayList<>();
        List<Call> kept = new ArrayList<>();
        for (Call call : history.calls()) {
            if (call.start() < restoreUs) abandoned.add(call);
            if (call.start() >= restoreUs || call.latest() < backupUs) kept.add(call);
            else if (call.start() < backupUs) kept.add(unanswered(call));
        }
        return List.of(new History(abandoned), new History(kept));
    }

    /** It was under way at the backup, so its answer may have come from the branch that was thrown away. */
    private static Call unanswered(Call call) {
        return new Call(
                call.who(),
                call.id(),
                call.load(),
                call.op(),
                call.key(),
                call.value(),
                call.expect(),
                0,
                CallOutcome.UNKNOWN,
                call.start(),
                call.end(),
                call.waited(),
                call.shard(),
                "under way at the backup");
    }
}
