package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.backup.views.ViewSettings;
import io.driftwood.embedded.BackupClient;
import io.driftwood.server.views.ViewEndpoints;
import io.driftwood.server.views.ViewServer;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "serve", description = "Takes views of a cluster, and serves them to programs, until it is stopped.")
final class ServeViewsCommand implements Runnable {
    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "Its own directory, on no node's disk.")
    private Path data = Path.of("");

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
    private Address listen = new Address("127.0.0.1", 7500);

    @Option(
            names = "--node-credentials",
            paramLabel = "DIR",
            description = "The node directory from `certs`. Readers then need TLS and a token, as at a node.")
    private @Nullable Path nodeCredentials;

    // As a node's --insecure (journal/jvm-and-transport.md). Off, because anyone who can reach the port could read the
    // whole heap. Turn it on only on a network where all are trusted.
    @Option(names = "--insecure", description = "Serves without TLS beyond loopback, or for a cluster that has it.")
    private boolean insecure;

    // As a node's --http (journal/view-server.md). Off, because the port has no TLS. Turn it on at a private address.
    @Option(names = "--http", paramLabel = "HOST:PORT", description = "Serves /metrics and /live, without TLS.")
    private @Nullable Address http;

    @Option(
            names = "--every",
            paramLabel = "TIME",
            description = "How often it takes a view unasked, or `never`. Default: ${DEFAULT-VALUE}.")
    private String every = "5m";

    @Option(names = "--gap", paramLabel = "TIME", description = "The least time between two views. Default: 30s.")
    private Duration gap = Duration.ofSeconds(30);

    @Option(names = "--keep", paramLabel = "TIME", description = "How old a view gets. Default: 20m.")
    private Duration keep = ViewSettings.DEFAULT_KEEP;

    @Option(names = "--hold", paramLabel = "TIME", description = "The same for one that is being read. Default: 1h.")
    private Duration hold = ViewSettings.DEFAULT_HOLD;

    @Option(
            names = "--disk",
            paramLabel = "SIZE",
            description = "The most that the views may take. Default: half of what is free.")
    private @Nullable String disk;

    @Option(
            names = "--cache",
            paramLabel = "SIZE",
            description = "Memory for the objects that are being read. Default: ${DEFAULT-VALUE}.")
    private String cache = "256m";

    @Override
    public void run() {
        String name = cluster.seeds().cluster();
        if (name.isEmpty()) throw new CommandException("name the cluster, as in --seeds NAME@HOST:PORT");
        var _ = settings(() -> 0);
        Credentials credentials = credentials();
        try (var source = new BackupClient(cluster.options());
                ViewServer server = ViewServer.start(listen, credentials, data, name, source, this::settings);
                var _ = http == null ? null : new ViewEndpoints(http, server)) {
            LoggerFactory.getLogger(ViewServer.class).info("Serving views of '{}' on {}", name, listen);
            // A signal needs no hook: the nodes give up a copy by themselves, and the next start clears it away.
            server.stopped().join();
        }
    }

    private Credentials credentials() {
        if (nodeCredentials != null) return Credentials.ofNode(nodeCredentials);
        boolean isOpenToOthers = !listen.resolveOwn().getAddress().isLoopbackAddress();
        if (!insecure && (isOpenToOthers || cluster.credentials() != null))
            throw new CommandException("anyone who can reach " + listen + " could read the whole heap. Give"
                    + " --node-credentials (`driftwood certs` makes them), or --insecure if that is what you want");
        return Credentials.NONE;
    }

    private ViewSettings settings(LongSupplier usualDiskBytes) {
        long givenBytes = disk == null ? 0 : Units.parseBytes(disk);
        return new ViewSettings(
                every.equalsIgnoreCase("never") ? Duration.ZERO : Units.parseTime(every),
                gap,
                keep,
                hold,
                disk == null ? usualDiskBytes : () -> givenBytes,
                Units.parseBytes(cache));
    }
}
