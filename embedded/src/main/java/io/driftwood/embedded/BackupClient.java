package io.driftwood.embedded;

import io.driftwood.backup.BackupException;
import io.driftwood.backup.BackupRun;
import io.driftwood.backup.Manifest;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.server.CallersLoop;
import io.driftwood.server.views.ViewServer;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Reader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** For tools: takes backups of a running cluster, one at a time, on the caller's thread. */
public final class BackupClient implements ViewServer.Source, AutoCloseable {
    private final Options options;
    private final CallersLoop loop = new CallersLoop();
    private final BackupRun run = new BackupRun(loop, this::ask);
    private final List<Operator> operators = new CopyOnWriteArrayList<>();

    /** The id of the cluster that was first reached, or 0. */
    private volatile long cluster;

    /** @param options with an operator's credentials, if the cluster has any */
    public BackupClient(Options options) {
        this.options = options;
    }

    /** Throws if the cluster can't be reached, or refuses the credentials. That is not worth a second attempt. */
    public void connect() {
        if (operators.isEmpty()) operators.add(Operator.connect(options));
        var _ = ofSameCluster(operators.getFirst().ask(AdminCommand.BACKUP));
        // Every shard is asked at once, which may be more than one connection allows.
        int shards = operators.getFirst().status().shards().size();
        while (operators.size() * Limit.OPEN_COMMANDS.max() < 3 * shards) operators.add(Operator.connect(options));
    }

    /** It throws a {@link io.driftwood.backup.BackupException}, or what the destination has thrown. */
    @Override
    public Manifest backUp(BackupRun.Destination to) {
        try {
            connect();
        } catch (RuntimeException e) {
            close(); // A client that has given up on its seeds stays so.
            throw e;
        }
        CompletableFuture<Manifest> backup = run.take(to);
        while (!backup.isDone()) loop.turn();
        if (!backup.isCompletedExceptionally()) return backup.resultNow();
        throw backup.exceptionNow() instanceof RuntimeException failure
                ? failure
                : new IllegalStateException(backup.exceptionNow());
    }

    private CompletableFuture<byte[]> ask(@Nullable String address, AdminCommand command, String words) {
        CompletableFuture<byte[]> answer = address == null
                ? operators.getFirst().askAsync(command, words)
                : operators
                        .get(Math.floorMod(address.hashCode(), operators.size()))
                        .askNodeAsync(address, command, words);
        if (address == null && command == AdminCommand.BACKUP) answer = answer.thenApply(this::ofSameCluster);
        return answer.whenCompleteAsync((_, _) -> {}, loop);
    }

    /** An operator's connection follows a salvage, but a backup or a view must be of the cluster that was asked for. */
    private byte[] ofSameCluster(byte[] nameAndMap) {
        Reader in = Reader.of(nameAndMap);
        String name = in.string();
        long id = ClusterMap.read(in).cluster();
        if (cluster == 0) cluster = id;
        if (id != cluster)
            throw new BackupException("the cluster has been replaced by '" + name + "'. Start again with that name");
        return nameAndMap;
    }

    @Override
    public void close() {
        operators.forEach(Operator::close);
        operators.clear();
    }
}
