package io.driftwood.bench.peers;

import io.driftwood.admin.CommandException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Machines drift, so the systems take turns, on the same cores. */
@Command(
        name = "driftwood ycsb",
        sortOptions = false,
        abbreviateSynopsis = true,
        showDefaultValues = true,
        description = "Runs YCSB's workloads A, B, C and F on Driftwood and on its peers. See bench/README.md.")
public final class YcsbCommand implements Callable<Integer> {
    private static final List<String> SYSTEMS = List.of(YcsbLoad.DRIFTWOOD, "hazelcast", "redis");
    private static final List<String> JVM = List.of(
            "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch", "-XX:+UseParallelGC", "--enable-native-access=ALL-UNNAMED");

    @Option(names = "--systems", paramLabel = "NAME", split = ",", description = "Which to run.")
    private List<String> systems = SYSTEMS;

    @Option(names = "--runs", paramLabel = "N", description = "Of each system.")
    private int runs = 3;

    @Option(names = "--node-cores", paramLabel = "LIST", description = "Cores for the four servers, such as 0-7.")
    private String nodeCores = "";

    @Option(names = "--client-cores", paramLabel = "LIST", description = "Cores for YCSB, such as 8-11.")
    private String clientCores = "";

    @Option(names = "--rows", paramLabel = "N", description = "Of 1 KB each.")
    private int rows = 100_000;

    @Option(names = "--threads", paramLabel = "N", description = "Each makes one call after another.")
    private int threads = 64;

    @Option(names = "--loops", paramLabel = "N", description = "The most that Driftwood's one connection may use.")
    private int loops = 3;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Of workload F, before the others.")
    private int warmUpS = 15;

    @Option(names = "--seconds", paramLabel = "SECONDS", description = "Of each workload.")
    private int seconds = 10;

    @Option(names = "--client-jvm", paramLabel = "OPTION", description = "One more option for YCSB's JVM.")
    private List<String> clientJvm = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "DIR", description = "Where to keep each run's logs.")
    private Path directory = Path.of(".driftwood", "ycsb");

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Shows this help.")
    boolean help;

    private final PrintWriter out = new PrintWriter(System.out, true, Charset.defaultCharset());

    /** By system, and then by workload. */
    private final Map<String, Map<String, List<Double>>> rates = new LinkedHashMap<>();

    public static void main(String[] args) {
        CompareCommand.execute(new YcsbCommand(), args);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!SYSTEMS.containsAll(systems)) throw new CommandException("the systems are " + SYSTEMS);
        if (Stream.of(runs, rows, threads, seconds, loops).anyMatch(number -> number < 1))
            throw new CommandException("--runs, --rows, --threads, --seconds and --loops must be positive");
        if (systems.contains("redis"))
            out.println(RedisStore.version(Peer.REDIS.program().orElseThrow()));
        for (int run = 1; run <= runs; run++) for (String system : systems) run(system, run);
        out.printf("%nMedians, in operations a second:%n");
        rates.forEach((system, byMix) -> {
            out.printf("%-9s", system);
            byMix.forEach((mix, all) -> out.printf("  %s=%.0f", mix, CompareCommand.median(all)));
            out.println();
        });
        return 0;
    }

    private void run(String system, int run) throws IOException, InterruptedException {
        Path in = Files.createDirectories(directory.resolve(system + "-" + run)).toAbsolutePath();
        List<String> arguments = Stream.of(system, nodeCores, in, rows, threads, warmUpS, seconds, loops)
                .map(Object::toString)
                .toList();
        List<String> jvm = new ArrayList<>(JVM);
        jvm.addAll(clientJvm);
        Path log = in.resolve("load.log");
        Process load = PeerServers.pinned(clientCores, PeerServers.java(jvm, YcsbLoad.class, arguments))
                .redirectError(log.toFile())
                .start();
        try (BufferedReader lines = load.inputReader()) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                out.printf("%-9s %d: %s%n", system, run, line);
                String[] words = line.split("[ =]", -1);
                if (words.length > 2 && words[1].equals("ops_per_s"))
                    rates.computeIfAbsent(system, _ -> new LinkedHashMap<>())
                            .computeIfAbsent(words[0], _ -> new ArrayList<>())
                            .add(Double.parseDouble(words[2]));
            }
        }
        CompareCommand.awaitSuccess(load, log);
    }
}
