package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.backup.BackupException;
import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.client.Operator;
import io.driftwood.server.BackupFiles;
import io.driftwood.server.CallersLoop;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Limit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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

    private final CallersLoop loop = new CallersLoop();
    private final List<Operator> operators = new ArrayList<>();

    @Override
    public void run() {
        long beganNs = System.nanoTime();
        try {
            connect();
            var files = new BackupFiles(to);
            files.create();
            CompletableFuture<Manifest> backup = BackupRun.start(loop, this::ask, new Progress(files));
            while (!backup.isDone()) loop.turn();
            if (backup.isCompletedExceptionally()) {
                files.giveUp();
                Throwable failure = backup.exceptionNow();
                throw new CommandException(
                        "there is no backup: " + (failure instanceof BackupException ? failure.getMessage() : failure));
            }
            Manifest manifest = backup.resultNow();
            files.finish(manifest);
            System.out.println("Backed up '" + manifest.cluster() + "' to " + to + ": "
                    + manifest.shards().size() + " shards, " + Units.bytes(manifest.bytes()) + ", in "
                    + Units.time((System.nanoTime() - beganNs) / 1_000_000) + ".");
        } catch (IOException e) {
            throw new CommandException("there is no backup: " + e);
        } finally {
            operators.forEach(Operator::close);
        }
    }

    /** Every shard is asked at once, which may be more than one connection allows. */
    private void connect() {
        operators.add(Operator.connect(cluster.options()));
        var _ = operators.getFirst().ask(AdminCommand.BACKUP); // A wrong credential is not worth a second attempt.
        int shards = operators.getFirst().status().shards().size();
        while (operators.size() * Limit.OPEN_COMMANDS.max() < 3 * shards)
            operators.add(Operator.connect(cluster.options()));
    }

    private CompletableFuture<byte[]> ask(@Nullable String address, AdminCommand command, String words) {
        CompletableFuture<byte[]> answer = address == null
                ? operators.getFirst().askAsync(command, words)
                : operators
                        .get(Math.floorMod(address.hashCode(), operators.size()))
                        .askNodeAsync(address, command, words);
        return answer.whenCompleteAsync((_, _) -> {}, loop);
    }

    private static final class Progress implements BackupRun.Destination {
        private final BackupFiles files;
        private long expectedBytes;
        private long copiedBytes;
        private long reportedNs = System.nanoTime();

        Progress(BackupFiles files) {
            this.files = files;
        }

        @Override
        public void begin(long bytes) {
            expectedBytes = bytes;
            copiedBytes = 0;
            System.err.println(
                    "The heap holds " + Units.bytes(bytes) + ". A follower of each shard is writing out its state.");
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
            System.err.println("Beginning again: " + why + ".");
        }
    }
}
