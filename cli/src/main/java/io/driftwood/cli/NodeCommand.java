package io.driftwood.cli;

import io.driftwood.admin.CommandException;
import io.driftwood.admin.Units;
import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.MachineMemory;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.LeaseRange;
import io.driftwood.node.LoopCounts;
import io.driftwood.node.NodeSettings;
import io.driftwood.node.SavedCluster;
import io.driftwood.server.Endpoints;
import io.driftwood.server.Server;
import io.driftwood.server.ServerSettings;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.disk.ReadOnlyDisk;
import io.driftwood.server.disk.Seal;
import io.driftwood.server.jvm.JvmTuning;
import io.driftwood.server.jvm.MemoryPlan;
import io.driftwood.storage.StorageSettings;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.SeedList;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Site;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "node", description = "Runs one node, until SIGTERM stops it gracefully.")
final class NodeCommand implements Runnable {
    /** Ten seconds of this may go to handing over. */
    private static final Duration MAX_STOP = Duration.ofSeconds(30);

    /** The log may be on the disk that hangs. */
    private static final Duration MAX_LAST_WORDS = Duration.ofSeconds(2);

    private static final int EXIT_BROKEN = 70;

    /** With less, one large entry could take the room that is kept for checkpoints. */
    private static final long MIN_DISK_BYTES = 128 << 20;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Lines of the form `listen = 10.0.0.1:7400`, for any option below. Flags override them.")
    private @Nullable Path config;

    @Option(
            names = "--cluster",
            paramLabel = "NAME",
            description = "The only cluster that it may join. Give each cluster a name of its own.")
    private @Nullable String cluster;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
    private Address listen = new Address("127.0.0.1", ClusterPlan.DEFAULT_PORT);

    @Option(names = "--advertise", paramLabel = "HOST:PORT", description = "Where others reach it. Default: --listen.")
    private @Nullable Address advertise;

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            description = "Three to five nodes, as they advertise themselves. Give every node the same list.")
    private List<String> seeds = new ArrayList<>();

    @Option(
            names = "--host",
            paramLabel = "LABEL",
            description = "Its physical machine. Nodes with one label share no shard. Required, except on loopback.")
    private @Nullable String host;

    @Option(
            names = "--rack",
            paramLabel = "LABEL",
            description = "Its rack. A shard's copies are kept in different ones.")
    private String rack = "";

    @Option(
            names = "--zone",
            paramLabel = "LABEL",
            description = "Its zone. With three, each shard has a copy in each.")
    private String zone = "";

    @Option(names = "--data", paramLabel = "DIR", description = "Its own directory, on a local disk.")
    private @Nullable Path data;

    @Option(
            names = "--anchors",
            paramLabel = "DIR",
            description = "A tmpfs, where it notes how far its disk has got. Default: ${DEFAULT-VALUE}.")
    private Path anchors = Path.of("/dev/shm");

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            description = "For its objects, such as 6g. Default: what --process-memory safely holds, up to 3/4 of it.")
    private @Nullable String memory;

    @Option(
            names = "--process-memory",
            paramLabel = "SIZE",
            description = "For the whole process. Default: the container's limit, or the machine's memory.")
    private @Nullable String processMemory;

    @Option(
            names = "--disk",
            paramLabel = "SIZE",
            description = "The most that its files may take. Three times --memory is enough. Default: what is free.")
    private @Nullable String disk;

    // Gains: peers are authenticated, and traffic is encrypted. Off, because it needs certificates, and took about 11%
    // more of the nodes' processor time in one pair of runs (journal/jvm-and-transport.md). Turn it on for any cluster
    // that listens beyond loopback.
    @Option(names = "--credentials", paramLabel = "DIR", description = "The node directory from `certs`. Turns TLS on.")
    private @Nullable Path credentials;

    // Gains: a cluster across machines with no certificates, and without that cost of TLS
    // (journal/jvm-and-transport.md). Off, because anyone who can reach the port then has full control. Turn it on only
    // on a network where all are trusted.
    @Option(names = "--insecure", description = "Listens beyond loopback without credentials.")
    private boolean insecure;

    // Gains: metrics, and checks of health for a supervisor. Its cost was not measured. Off, because the port has no
    // TLS and no password. Turn it on in production, at a private address. journal/out-of-room.md has the alerts that
    // need it.
    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Serves /metrics, /health and /ready, without TLS.")
    private @Nullable Address http;

    // Gains: fewer stalls. Without it, one run at 150,000 replans a second had a p99 of 21 ms, against 10 to 15 for its
    // neighbours (journal/stalls.md). Off, because only an operator knows which core nothing else wants. Turn it on
    // when the node has two cores or more to itself, and the bound of 5 ms matters.
    @Option(
            names = "--loop-core",
            paramLabel = "N",
            description = "Keeps this core for the node's loops, and its other busy threads off it. Linux only.")
    private @Nullable Integer loopCore;

    @Option(
            names = "--loops",
            paramLabel = "N",
            description = "How many threads serve its shards. Default: by its cores and its memory.")
    private @Nullable Integer loops;

    @Option(
            names = "--shards-per-node",
            paramLabel = "N",
            description =
                    "How many each node leads at first. Default: one for each loop with shards, in a small cluster.")
    private @Nullable Integer shardsPerNode;

    @Option(
            names = "--shard-cap",
            paramLabel = "SIZE",
            description =
                    "The most that one shard may hold, however much room its nodes have. Default, and at most: 3g.")
    private String shardCap = "3g";

    @Option(
            names = "--election",
            paramLabel = "TIME",
            description = "How long a leader is silent before another is elected. Default: 300ms.")
    private Duration election = Duration.ofNanos(NodeSettings.DEFAULT_ELECTION_NS);

    @Option(
            names = "--grace",
            paramLabel = "TIME",
            description = "How long a node is silent before it is replaced. Default: 30s.")
    private Duration grace = Duration.ofNanos(DirectorySettings.DEFAULT.graceNs());

    @Option(
            names = "--lease",
            paramLabel = "TIME",
            description = "How long a program is silent before it expires: a time, `never`, or a range within which it"
                    + " is kept while the heap has room to wait. Default: ${DEFAULT-VALUE}.")
    private String lease = LeaseRange.DEFAULT.minMs() / 1000 + "s.." + LeaseRange.DEFAULT.maxMs() / 60_000 + "m";

    @Option(
            names = "--programs-per-token",
            paramLabel = "N",
            description = "How many programs may be connected with one token. Default: ${DEFAULT-VALUE}.")
    private int programsPerToken = DirectorySettings.DEFAULT.programsPerToken();

    /** For the launcher, which must know this before it starts the node's JVM. */
    @Option(names = "--print-max-heap", hidden = true)
    private boolean printsMaxHeap;

    @Override
    public void run() {
        if (printsMaxHeap) {
            MemoryPlan plan = withConfig(_ -> {}).memoryPlan();
            if (data != null) plan = plan.toLoad(data, shardsPerNode(), loopCounts());
            System.out.println("Java heap options: " + plan.heapOptions(loopCore != null));
            return;
        }
        LogQueue log = Logs.throughQueue();
        try {
            serve(log);
        } catch (RuntimeException | Error cannotStart) {
            log.stop();
            throw cannotStart;
        }
    }

    private void serve(LogQueue log) {
        withConfig(LoggerFactory.getLogger(Server.class)::warn);
        // First, since to load the credentials and read the disk takes time.
        Endpoints endpoints = http == null ? null : new Endpoints(http);
        ServerSettings settings = settings();
        MemoryPlan plan = memoryPlan();
        JvmTuning.begin(plan.javaHeapBytes(), loopCore, settings.node().loops().all());
        Server server = Server.startAlone(settings, plan, endpoints, anchors);
        Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> die(log, thrown));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            after(MAX_STOP, () -> dieOfSlowStop(log));
            server.close();
            log.stop();
            Runtime.getRuntime().halt(0); // a stop that was asked for is a success
        }));
        try {
            server.stopped().join();
        } catch (CompletionException e) {
            die(log, Objects.requireNonNullElse(e.getCause(), e));
        }
    }

    /** A disk that hangs would keep the process for ever. To the cluster this is a crash, and it leaves no seal. */
    private static void dieOfSlowStop(LogQueue log) {
        die(log, new TimeoutException("it has not stopped within " + MAX_STOP.toSeconds() + " s. Its disk may hang"));
    }

    /** A node that has broken an invariant could give wrong answers. Dead, it only costs time. */
    private static void die(LogQueue log, Throwable thrown) {
        try {
            after(MAX_LAST_WORDS, () -> Runtime.getRuntime().halt(EXIT_BROKEN));
        } finally {
            logAndHalt(log, thrown); // even if there is no memory for a thread
        }
    }

    private static void logAndHalt(LogQueue log, Throwable thrown) {
        try {
            LoggerFactory.getLogger(Server.class).error("the node cannot go on, and stops at once", thrown);
            log.stop();
        } finally {
            Runtime.getRuntime().halt(EXIT_BROKEN);
        }
    }

    private static void after(Duration delay, Runnable task) {
        Thread.ofPlatform().daemon().start(() -> {
            try {
                Thread.sleep(delay);
                task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Sets each option that the file has and no flag has. */
    NodeCommand withConfig(Consumer<String> warnings) {
        if (config == null) return this;
        var file = new ConfigFile(config, warnings);
        CommandSpec options = Objects.requireNonNull(spec);
        var flags = options.commandLine().getParseResult();
        for (String name : file.names()) {
            OptionSpec option = options.optionsMap().get("--" + name);
            if (option == null || option.hidden() || option.usageHelp() || name.equals("config"))
                throw new CommandException(
                        config + " has a setting named '" + name
                                + "', and there is none. Each line is `name = value`, for an option of `driftwood node --help`");
            if (!flags.hasMatchedOption(option)) file.give(name, value -> option.setValue(parse(option, value)));
        }
        return this;
    }

    /** As the flag would be. */
    private static Object parse(OptionSpec option, String value) {
        try {
            return Main.commandLine(new NodeCommand())
                    .parseArgs(option.longestName() + "=" + value)
                    .matchedOption(option.longestName())
                    .getValue();
        } catch (ParameterException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private LeaseRange leaseRange() {
        if (lease.equalsIgnoreCase("never")) return LeaseRange.NEVER;
        String[] ends = lease.split("\\.\\.", 2);
        return new LeaseRange(
                Units.parseTime(ends[0]).toMillis(),
                Units.parseTime(ends[ends.length - 1]).toMillis());
    }

    private StorageSettings storage() {
        if (disk == null) return StorageSettings.DEFAULT;
        long bytes = Units.parseBytes(disk);
        if (bytes < MIN_DISK_BYTES)
            throw new CommandException("--disk must be at least " + (MIN_DISK_BYTES >> 20) + "m");
        return StorageSettings.DEFAULT.withDiskBytes(bytes);
    }

    /** An operator who has chosen the number of shards gets no more of them for the loops' sake. */
    private LoopCounts loopCounts() {
        if (loops != null) return LoopCounts.of(loops);
        long objectBytes = Math.min(
                memory == null ? Long.MAX_VALUE : Units.parseBytes(memory),
                Math.min(processBytes(), storage().diskBytes()) / 3);
        return LoopCounts.byDefault(
                Runtime.getRuntime().availableProcessors(),
                objectBytes,
                Objects.requireNonNullElse(shardsPerNode, LoopCounts.MAX));
    }

    private int shardsPerNode() {
        return Objects.requireNonNullElse(shardsPerNode, DirectorySettings.DEFAULT.shardsPerNode());
    }

    private long processBytes() {
        return processMemory == null ? MachineMemory.bytes() : Units.parseBytes(processMemory);
    }

    MemoryPlan memoryPlan() {
        return memory == null
                ? MemoryPlan.byDefault(processBytes(), shardsPerNode(), loopCounts())
                : MemoryPlan.forObjects(roomBytes("memory", memory), processBytes(), shardsPerNode(), loopCounts());
    }

    static long roomBytes(String setting, String size) {
        long bytes = Units.parseBytes(size);
        if (bytes < Limit.OBJECT_BYTES.max())
            throw new CommandException(setting + " must be at least " + Units.bytes(Limit.OBJECT_BYTES.max())
                    + ", the size of the largest object, and '" + size + "' is " + Units.bytes(bytes));
        return bytes;
    }

    ServerSettings settings() {
        if (data == null) throw new CommandException("a node needs --data, a directory of its own");
        DataDirectory.checkNoneIsLeftBeside(data);
        SeedList list = SeedList.parse(String.join(",", seeds));
        if (list.addresses().isEmpty())
            throw new CommandException(
                    "a node needs --seeds. For a cluster on this machine, try `driftwood cluster up`");
        if (cluster == null)
            throw new CommandException("a node needs --cluster, the name of the cluster that it is for");
        var site = new Site(zone.strip(), rack.strip(), host == null ? hostByDefault(data) : host.strip());
        NodeSettings node = NodeSettings.of(
                        SeedList.agreed(cluster, list.cluster()),
                        Objects.requireNonNullElse(advertise, listen).toString(),
                        site.host(),
                        list.addresses(),
                        memoryPlan().objectBytes())
                .at(site)
                .withElectionNs(election.toNanos())
                .with(storage())
                .with(loopCounts())
                .with(DirectorySettings.DEFAULT
                        .withShardsPerNode(shardsPerNode())
                        .withShardCapBytes(roomBytes("shard-cap", shardCap))
                        .withProgramsPerToken(programsPerToken)
                        .withGraceNs(grace.toNanos())
                        .withLease(leaseRange()));
        return new ServerSettings(
                listen, data, credentials == null ? Credentials.NONE : Credentials.ofNode(credentials), insecure, node);
    }

    /** In a container the machine's name is the container's own, so three on one machine would pass for three hosts. */
    private String hostByDefault(Path directory) {
        if (listen.resolveOwn().getAddress().isLoopbackAddress()) return machineName();
        String saved = savedHost(directory);
        if (saved == null)
            throw new CommandException(
                    "a new node that listens on " + listen + " needs --host, a label for the physical"
                            + " machine that it runs on. Give the same one to all nodes on that machine, in containers too");
        LoggerFactory.getLogger(Server.class)
                .warn(
                        "this node is not given `host`, and keeps the label '{}'. Set it to name the physical machine",
                        saved);
        return saved;
    }

    private static @Nullable String savedHost(Path directory) {
        try {
            return FileChecks.isDirectory(directory)
                    ? SavedCluster.hostOn(new ReadOnlyDisk(directory, Seal.measure(directory)))
                    : null;
        } catch (IOException e) {
            throw new CommandException("cannot read " + directory + ": " + e);
        }
    }

    private static String machineName() {
        try {
            return InetAddress.getLocalHost().getHostName();
        } catch (UnknownHostException e) {
            throw new CommandException("this machine's name is unknown, so give --host");
        }
    }
}
