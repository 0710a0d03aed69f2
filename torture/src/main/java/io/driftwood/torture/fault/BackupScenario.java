package io.driftwood.torture.fault;

import io.driftwood.torture.load.ClusterAccess;
import io.driftwood.torture.load.FixtureManager;
import io.driftwood.torture.machine.Testbed;
import io.driftwood.torture.record.Clock;
import io.driftwood.torture.record.LoadNames;
import io.driftwood.torture.record.Recorder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes backups among faults, restores each on three other nodes, and reads it there. The checks treat those reads as if they had
 * been made while the backup was taken. So it must have every write that was confirmed before, and no half of a transaction.
 *
 * @param directory the round's
 */
public record BackupScenario(Testbed testbed, Recorder recorder, ClusterAccess access, Path directory) {
    private static final long GAP_MS = 6_000;

    /**
     * @param root the name from which the round's objects hang
     * @param faults returns when the cluster is whole again
     */
    public void perform(String root, Runnable faults) {
        CompletableFuture<Void> storm = CompletableFuture.runAsync(faults, Thread.ofPlatform()::start);
        List<String> taken = new ArrayList<>();
        for (int number = 1; !storm.isDone(); number++) {
            try {
                taken.add(take("backup-" + number));
            } catch (IllegalStateException failed) { // An absent shard fails a backup.
                recorder.begin(LoadNames.WATCH, "skipped", "backup-" + number)
                        .note(String.valueOf(failed.getMessage()))
                        .done(0);
            }
            Clock.sleepMs(GAP_MS);
        }
        storm.join();
        if (taken.isEmpty()) taken.add(take("backup-after-faults"));
        for (String name : taken) audit(name, root);
    }

    private String take(String name) {
        List<Object> words = new ArrayList<>(List.of(
                "backup",
                "--seeds",
                String.join(",", access.seeds()),
                "--cluster",
                testbed.clusterName(),
                "--to",
                directory.resolve(name)));
        if (!access.operatorCredentials().isEmpty()) words.add("--credentials=" + access.operatorCredentials());
        Recorder.Entry entry = recorder.begin(LoadNames.WATCH, "online-backup", name);
        testbed.run(words.toArray());
        entry.done(0);
        return name;
    }

    private void audit(String name, String root) {
        try (Testbed restored = testbed.startOn(directory.resolve(name), directory.resolve(name + "-restored"));
                var reads = new Recorder(directory, name, recorder.clock())) {
            var there = new ClusterAccess(
                    restored.seeds(), restored.nameFile(), access.operatorCredentials(), access.programCredentials());
            new FixtureManager(there, reads).auditBackup(root);
        }
    }
}
