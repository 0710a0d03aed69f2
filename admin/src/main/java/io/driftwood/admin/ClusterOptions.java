package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapViews;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.server.Certificates;
import io.driftwood.server.disk.FileChecks;
import io.driftwood.transport.SeedList;
import io.driftwood.transport.TextFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a command is for: the one that its seeds lead to, or else the one that {@code cluster up} started. */
public class ClusterOptions {
    public static final String DEFAULT_DIRECTORY = ".driftwood/cluster";
    /** In a local cluster's directory. */
    public static final String SEEDS_FILE = "seeds";

    /** What its nodes are set up with. That stays after a salvage, so that those which it left out can start, and set their data aside. */
    public static final String NAME_FILE = "name";

    public static final String SALVAGED_NAME_FILE = "salvaged-as";
    public static final String CREDENTIALS_DIRECTORY = "credentials";
    public static final String VIEWS_DIRECTORY = "views";

    /** In that. */
    public static final String VIEWS_ADDRESS_FILE = "address";

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Option(
            names = "--seeds",
            paramLabel = "NAME@HOST:PORT,...",
            description =
                    "The cluster's name, and any of its nodes. Default: DRIFTWOOD_CLUSTER and DRIFTWOOD_SEEDS, or the local cluster.")
    private @Nullable List<String> seeds;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "The operator directory from `certs`. Default: DRIFTWOOD_CREDENTIALS.")
    private @Nullable Path credentials;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Of a local cluster, whatever the environment says. Default: " + DEFAULT_DIRECTORY + ".")
    private @Nullable Path given;

    /** For the commands in which {@code --cluster} has no other meaning. */
    public static final class WithName extends ClusterOptions {
        @Option(
                names = "--cluster",
                paramLabel = "NAME",
                description = "The cluster's name or id, if the seeds lack it.")
        private @Nullable String name;

        @Override
        public SeedList seeds() {
            return seedsOf(name);
        }
    }

    private Path directory() {
        return given != null ? given : Path.of(DEFAULT_DIRECTORY);
    }

    /** A cluster that the command names by its directory is not the one that the environment speaks of. */
    private @Nullable String fromEnvironment(String variable) {
        String value = given == null ? System.getenv(variable) : null;
        return value == null || value.isBlank() ? null : value.strip();
    }

    /** Null for a local cluster. */
    private @Nullable SeedList givenSeeds() {
        if (seeds != null && given != null) throw new CommandException("give --seeds or --dir, not both");
        String variable = fromEnvironment("DRIFTWOOD_SEEDS");
        if (seeds != null) return parse("--seeds", () -> String.join(",", seeds));
        return variable == null ? null : parse("DRIFTWOOD_SEEDS", () -> variable);
    }

    /** The seeds that the local cluster in this directory has noted, with its name if it has one. */
    public static SeedList readSeeds(Path directory) {
        Path file = directory.resolve(SEEDS_FILE);
        Path salvaged = directory.resolve(SALVAGED_NAME_FILE);
        Path name = FileChecks.Unchecked.exists(salvaged) ? salvaged : directory.resolve(NAME_FILE);
        Stream<String> lines = TextFiles.read(file).lines().map(SeedList::withoutComment);
        return new SeedList(
                FileChecks.Unchecked.exists(name) ? TextFiles.read(name).strip() : "",
                parse(file.toString(), () -> lines.collect(Collectors.joining(",")))
                        .addresses());
    }

    private static SeedList parse(String source, Supplier<String> text) {
        SeedList list = from(source, () -> SeedList.parse(text.get()));
        if (list.addresses().isEmpty()) throw new CommandException(source + " has no address");
        return list;
    }

    private static <T> T from(String source, Supplier<T> reading) {
        try {
            return reading.get();
        } catch (IllegalArgumentException e) {
            throw new CommandException(source + ": " + e.getMessage());
        }
    }

    /** The directory of the local cluster, if there is one of that name, whether or not the command has been given seeds. */
    public @Nullable Path localNamed(String name) {
        try {
            boolean exists = FileChecks.exists(directory().resolve(SEEDS_FILE));
            return exists && readSeeds(directory()).cluster().equals(name) ? directory() : null;
        } catch (AccessDeniedException ofAnotherUser) {
            return null;
        } catch (IOException e) {
            throw new CommandException("cannot read " + directory() + ": " + e);
        }
    }

    public SeedList seeds() {
        return seedsOf(null);
    }

    /** @param name as a flag gives it, or null. Only a name on the command line overrides the variable */
    public SeedList seedsOf(@Nullable String name) {
        SeedList list = givenSeeds();
        if (list == null && !FileChecks.Unchecked.exists(directory().resolve(SEEDS_FILE)))
            throw new CommandException("there is no cluster in " + directory()
                    + ". Give --seeds, or start one with `driftwood cluster up`");
        if (list == null) list = readSeeds(directory());
        String listed = list.cluster();
        String other = name != null || (seeds != null && !listed.isEmpty())
                ? name
                : fromEnvironment(SeedList.CLUSTER_VARIABLE);
        if (other == null) return list;
        String source = name != null ? "--cluster" : SeedList.CLUSTER_VARIABLE;
        return new SeedList(
                from(source + " and " + list, () -> SeedList.agreed(listed, SeedList.clusterIn(other))),
                list.addresses());
    }

    /** Null if the cluster is not secured. */
    public @Nullable Path credentials() {
        if (credentials != null) return credentials;
        String variable = fromEnvironment("DRIFTWOOD_CREDENTIALS");
        if (variable != null) return Path.of(variable);
        if (givenSeeds() != null) return null;
        Path local = directory().resolve(CREDENTIALS_DIRECTORY).resolve(Certificates.OPERATOR);
        return FileChecks.Unchecked.exists(local) ? local : null;
    }

    public Options options() {
        return options(seeds(), credentials());
    }

    /**
     * The way to the cluster's view server, or null if none is known. It has the name of the cluster that the command is for, so a server
     * of any other refuses it.
     *
     * @param address as a flag gives it, or null
     */
    public @Nullable Options viewServer(@Nullable String address) {
        SeedList server = viewServerIn(address);
        if (server == null) return null;
        // Only a name on the command line overrides the variables.
        boolean overrides = address != null && !server.cluster().isEmpty() && seeds == null && given == null;
        return optionsFor(server, overrides ? server.cluster() : meantName(server));
    }

    /** The same, for a command that has reached its cluster already. */
    public @Nullable Options viewServerOf(String cluster, @Nullable String address) {
        SeedList server = viewServerIn(address);
        return server == null ? null : optionsFor(server, cluster);
    }

    private Options optionsFor(SeedList server, String cluster) {
        return options(new SeedList(cluster, server.addresses()), credentials());
    }

    /** A server knows its cluster's id only once it has a view, so it is given the name wherever that can be had. */
    private String meantName(SeedList server) {
        if (givenSeeds() == null && given == null) {
            String variable = fromEnvironment(SeedList.CLUSTER_VARIABLE);
            String meant = variable == null ? "" : from(SeedList.CLUSTER_VARIABLE, () -> SeedList.clusterIn(variable));
            return meant.isEmpty() || (mayBeId(meant) && !server.cluster().isEmpty() && lacksViews(server))
                    ? server.cluster()
                    : meant;
        }
        String meant = seeds().cluster();
        if (!meant.isEmpty() && !(mayBeId(meant) && lacksViews(server))) return meant;
        try (Operator operator = Operator.connect(options())) {
            operator.status();
            return operator.cluster();
        }
    }

    private static boolean mayBeId(String cluster) {
        return cluster.matches("\\d+");
    }

    private boolean lacksViews(SeedList server) {
        return HeapViews.at(optionsFor(server, server.cluster()))
                .statusForOperator()
                .views()
                .isEmpty();
    }

    private @Nullable SeedList viewServerIn(@Nullable String address) {
        String named = address != null ? address : fromEnvironment("DRIFTWOOD_VIEWS");
        if (named != null) return parse(address != null ? "--views" : "DRIFTWOOD_VIEWS", () -> named);
        Path local = directory().resolve(VIEWS_DIRECTORY).resolve(VIEWS_ADDRESS_FILE);
        if (givenSeeds() != null || !FileChecks.Unchecked.exists(local)) return null;
        return parse(local.toString(), () -> TextFiles.read(local).strip());
    }

    /** Joins as a program, with a lease so short that a command which is killed holds nothing up for long. */
    public Driftwood visit() {
        return visit(PATIENCE);
    }

    /** The same, with so long for the join and for each call. */
    Driftwood visit(Duration patience) {
        return Driftwood.connect(options()
                .name("driftwood command")
                .lease(PATIENCE)
                .connectTimeout(patience)
                .deadline(patience));
    }

    public static Options options(SeedList seeds, @Nullable Path credentials) {
        Options options = Options.seeds(seeds.toString()).deadline(PATIENCE);
        return credentials == null ? options : options.credentials(credentials);
    }
}
