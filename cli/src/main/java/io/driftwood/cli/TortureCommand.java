package io.driftwood.cli;

import io.driftwood.admin.local.LocalNode;
import io.driftwood.platform.Grouping;
import io.driftwood.torture.RunSummary;
import io.driftwood.torture.Torture;
import io.driftwood.torture.TortureOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "torture",
        description = "Breaks a real cluster under load, and checks every promise from outside. See torture/README.md.",
        footer = "Exits with 0 if the promises were kept, 1 if one was broken, and 3 if the timing was inconclusive.")
final class TortureCommand implements Callable<Integer> {
    @Option(names = "--minutes", paramLabel = "M", description = "At least this long. Default: ${DEFAULT-VALUE}.")
    double minutes = 5;

    @Option(names = "--seed", paramLabel = "S", description = "Chooses the faults. Default: a new one.")
    long seed = new SplittableRandom().nextInt(1_000_000);

    @Option(names = "--json", paramLabel = "FILE", description = "Writes the summary here too.")
    @Nullable
    Path json;

    @Option(names = "--dir", paramLabel = "DIR", description = "For the record. Default: under .driftwood/torture.")
    Path directory = Path.of(".driftwood", "torture", Instant.now().toString().replaceAll("[^0-9T]", ""));

    @Option(names = "--nodes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int nodes = 6;

    @Option(names = "--programs", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}, and the probe.")
    int programs = 3;

    @Option(names = "--intensity", paramLabel = "X", description = "Scales the loads. Default: 1, less under 12 cores.")
    double intensity = Math.min(1, Runtime.getRuntime().availableProcessors() / 12.0);

    @Option(names = "--only", paramLabel = "FAULT", split = ",", description = "Uses just these faults and scenarios.")
    List<String> only = new ArrayList<>();

    @Option(names = "--no-mounts", description = "Keeps data in plain directories, even as root.")
    boolean noMounts;

    @Option(names = "--tls", description = "Gives the cluster TLS and tokens.")
    boolean tls;

    @Option(
            names = "--grouping",
            paramLabel = "WHEN",
            description = "Use of relay groups: always, never or measured. Default: always for every third seed.")
    @Nullable
    Grouping grouping;

    @Option(
            names = "--loops",
            paramLabel = "N",
            description = "How many loops each node runs. Default: ${DEFAULT-VALUE}.")
    int loops = 1;

    @Option(names = "--keep-going", description = "Goes on after a round with a violation.")
    boolean keepGoing;

    @Option(
            names = "--busy-machine",
            description = "Other work shares it, so a slow probe is inconclusive unless the control was steady.")
    boolean busyMachine;

    @Option(
            names = "--cluster",
            paramLabel = "NAME@HOST:PORT",
            split = ",",
            description = "Only loads and checks an existing cluster, which somebody else may be breaking.")
    List<String> cluster = new ArrayList<>();

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "For --cluster: the operator directory from `certs`.")
    String credentials = "";

    @Option(
            names = "--shared",
            paramLabel = "NAME",
            description = "For --cluster on several machines: they also contend for registers under this new name.")
    String shared = "";

    @Option(names = "--check", paramLabel = "DIR", arity = "1..*", description = "Only checks these records, as one.")
    List<Path> records = new ArrayList<>();

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description =
                    "For --check: the faults that were made from outside, as lines of START END KIND in Unix seconds.")
    List<Path> faultLogs = new ArrayList<>();

    @Option(
            names = "--clock-error",
            paramLabel = "TIME",
            description = "For --check: how far apart the machines' clocks may have been. Default: 0ms.")
    Duration clockError = Duration.ZERO;

    @Override
    public Integer call() {
        RunSummary summary = records.isEmpty()
                ? Torture.run(plan(), System.out)
                : Torture.check(records, faultLogs, clockError.toNanos() / 1000, System.out);
        if (json != null) summary.write(json);
        return summary.verdict().exitStatus();
    }

    /** So small a cluster would seldom choose relay groups by itself. */
    private Grouping grouping() {
        if (grouping != null) return grouping;
        return cluster.isEmpty() && seed % 3 == 0 ? Grouping.ALWAYS : Grouping.MEASURED;
    }

    private TortureOptions plan() {
        return new TortureOptions(
                minutes,
                seed,
                directory.toAbsolutePath(),
                nodes,
                programs,
                intensity,
                Stream.concat(LocalNode.command().stream(), Stream.of("--loops=" + loops))
                        .toList(),
                only,
                !noMounts,
                tls,
                grouping().name().toLowerCase(Locale.ROOT),
                keepGoing,
                busyMachine,
                cluster,
                credentials,
                shared);
    }
}
