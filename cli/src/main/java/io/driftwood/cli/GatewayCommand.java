package io.driftwood.cli;

import io.driftwood.admin.ClusterOptions;
import io.driftwood.client.Options;
import io.driftwood.gateway.Gateway;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "gateway", description = "Is the client of a program in Python or another language, which starts it.")
final class GatewayCommand implements Runnable {
    @Option(names = "--name", paramLabel = "NAME", description = "What `programs` shows. Default: ${DEFAULT-VALUE}.")
    private String name = "gateway";

    @Option(names = "--deadline", paramLabel = "TIME", description = "For each call. Default: 5s.")
    private Duration deadline = Duration.ofSeconds(5);

    @Option(
            names = "--lease",
            paramLabel = "TIME",
            description = "How long it may be silent. Default: as for any program.")
    private @Nullable Duration lease;

    @Option(names = "--widened", description = "Takes wider numbers where the heap has no note of a width.")
    private boolean isWidened;

    @Mixin
    private ViewsCommand.ServerOption views = new ViewsCommand.ServerOption();

    @Mixin
    private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

    @Override
    public void run() {
        // Whatever a library prints would be taken for an answer.
        System.setOut(System.err);
        new Gateway(
                        System.in,
                        new FileOutputStream(FileDescriptor.out),
                        this::options,
                        () -> views.of(cluster),
                        isWidened)
                .run();
    }

    private Options options() {
        Options options = cluster.options().name(name).deadline(deadline);
        return lease == null ? options : options.lease(lease);
    }
}
