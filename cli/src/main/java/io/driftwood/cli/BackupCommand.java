package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.backup.BackupException;
import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.embedded.BackupClient;
import io.driftwood.server.BackupFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Copies the heap of a running cluster, as of one instant.")
final class BackupCommand implements Runnable {
    private static final long REPORT_EVERY_NS = 2_000_000_000L;

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    @Option(names = "--to", required = true, paramLabel = "DIR", description = "Empty, or not there.")
    private Path to = Path.of("");

    @Override
    public void run() {
        long beganNs = System.nanoTime();
        try (var client = new BackupClient(cluster.options())) {
            client.connect();
            var files = new BackupFiles(to);
            files.create();
            Manifest manifest;
            try {
                manifest = client.backUp(new Progress(files));
            } catch (RuntimeException failure) {
                files.giveUp();
                if (failure instanceof UncheckedIOException unwritten) throw unwritten.getCause();
                throw new CommandException(
                        "there is no backup: " + (failure instanceof BackupException ? failure.getMessage() : failure));
            }
            files.finish(manifest);
            System.out.println("Backed up '" + manifest.cluster() + "' to " + to + ": "
                    + manifest.shards().size() + " shards, " + Units.bytes(manifest.bytes()) + ", in "
                    + Units.time((System.nanoTime() - beganNs) / 1_000_000) + ".");
        } catch (IOException e) {
            // The other kinds say only which file it was.
            boolean isPlain = e.getClass() == IOException.class;
            throw new CommandException(
                    "there is no backup: cannot write to " + to + ": " + (isPlain ? e.getMessage() : e));
        }
    }

    private static final class Progress implements BackupRun.Destination {
        private final BackupFiles files;
        private long expectedBytes;
        private long copiedBytes;
        private String lastReason = "";
        private long reportedNs = System.nanoTime();

        Progress(BackupFiles files) {
            this.files = files;
        }

        @Override
        public void begin(long bytes) {
            expectedBytes = bytes;
            copiedBytes = 0;
            if (lastReason.isEmpty())
                System.err.println("The heap holds " + Units.bytes(bytes)
                        + ". A follower of each shard is writing out its state.");
            try {
                files.clear();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void append(int shard, byte[] bytes) {
            try {
                files.append(shard, bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            copiedBytes += bytes.length;
            if (System.nanoTime() - reportedNs < REPORT_EVERY_NS) return;
            reportedNs = System.nanoTime();
            System.err.println("Copied " + Units.bytes(copiedBytes) + " of about " + Units.bytes(expectedBytes) + ".");
        }

        @Override
        public void retrying(String why) {
            if (!why.equals(lastReason)) System.err.println("Beginning again: " + why + ".");
            lastReason = why;
        }
    }
}
