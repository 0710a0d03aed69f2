package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.server.Certificates;
import io.driftwood.transport.Address;
import io.driftwood.transport.AddressLists;
import io.driftwood.transport.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a command is for: the one that its seeds name, or else the one that {@code cluster up} started. */
public final class ClusterOptions {
    public static final String DEFAULT_DIRECTORY = ".driftwood/cluster";
    /** In a local cluster's directory. */
    public static final String SEEDS_FILE = "seeds";

    public static final String CREDENTIALS_DIRECTORY = "credentials";

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    @Option(
            names = "--seeds",
            paramLabel = "HOST:PORT",
            description = "Any nodes of the cluster. Default: DRIFTWOOD_SEEDS, or the local cluster.")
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

    private Path directory() {
        return given != null ? given : Path.of(DEFAULT_DIRECTORY);
    }

    /** A cluster that the command names by its directory is not the one that the environment speaks of. */
    private @Nullable String fromEnvironment(String variable) {
        String value = given == null ? System.getenv(variable) : null;
        return value == null || value.isBlank() ? null : value.strip();
    }

    /** Null for a local cluster. */
    private @Nullable List<String> namedSeeds() {
        if (seeds != null && given != null) throw new CommandException("give --seeds or --dir, not both");
        String variable = fromEnvironment("DRIFTWOOD_SEEDS");
        if (seeds != null) return parse("--seeds", String.join(",", seeds));
        return variable == null ? null : parse("DRIFTWOOD_SEEDS", variable);
    }

    /** The seeds that the local cluster in this directory has noted. */
    public static List<String> readSeeds(Path directory) {
        Path file = directory.resolve(SEEDS_FILE);
        return parse(file.toString(), TextFiles.read(file).replaceAll("#.*", ""));
    }

    private static List<String> parse(String source, String text) {
        try {
            List<Address> addresses = AddressLists.parse(text);
            if (addresses.isEmpty()) throw new CommandException(source + " has no address");
            return addresses.stream().map(Address::toString).toList();
        } catch (IllegalArgumentException e) {
            throw new CommandException(source + ": " + e.getMessage());
        }
    }

    public List<String> seeds() {
        List<String> named = namedSeeds();
        if (named != null) return named;
        Path file = directory().resolve(SEEDS_FILE);
        if (!Files.exists(file))
            throw new CommandException("there is no cluster in " + directory()
                    + ". Give --seeds, or start one with `driftwood cluster up`");
        return readSeeds(directory());
    }

    /** Null if the cluster is not secured. */
    public @Nullable Path credentials() {
        if (credentials != null) return credentials;
        String variable = fromEnvironment("DRIFTWOOD_CREDENTIALS");
        if (variable != null) return Path.of(variable);
        if (namedSeeds() != null) return null;
        Path local = directory().resolve(CREDENTIALS_DIRECTORY).resolve(Certificates.OPERATOR);
        return Files.exists(local) ? local : null;
    }

    public Options options() {
        return options(seeds(), credentials());
    }

    /** Joins as a program, with a lease so short that a command which is killed holds nothing up for long. */
    public Driftwood visit() {
        return Driftwood.connect(
                options().name("driftwood command").lease(PATIENCE).connectTimeout(PATIENCE));
    }

    public static Options options(List<String> seeds, @Nullable Path credentials) {
        Options options = Options.seeds(seeds).deadline(PATIENCE);
        return credentials == null ? options : options.credentials(credentials);
    }
}
