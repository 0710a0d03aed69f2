package io.driftwood.torture.load;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.torture.check.OutcomeCheck;
import io.driftwood.torture.machine.CredentialFiles;
import io.driftwood.torture.record.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * How to reach the cluster.
 *
 * @param nameFile has the cluster's name, which a restore changes in the middle of a round. Empty if the seeds have it, or need none
 * @param operatorCredentials a directory with the cluster's certificate and a token, or empty
 * @param programCredentials the same, for programs
 */
public record ClusterAccess(
        List<String> seeds, String nameFile, String operatorCredentials, String programCredentials) {
    /** In place of a length: whatever the cluster gives. */
    public static final long DEFAULT_LEASE = 0;

    public static ClusterAccess with(List<String> seeds, String nameFile, CredentialFiles credentialFiles) {
        return new ClusterAccess(
                seeds,
                nameFile,
                credentialFiles.of(CredentialFiles.OPERATOR),
                credentialFiles.of(CredentialFiles.PROGRAM));
    }

    public StatusPoller watch() {
        return new StatusPoller(operator());
    }

    Operator operator() {
        return Operator.connect(options(operatorCredentials));
    }

    /** Keeps trying for as long as it is wanted. */
    Optional<Driftwood> connect(String name, long leaseMs, BooleanSupplier wanted) {
        Options options = options(programCredentials).name(name).neverRejoin();
        return connect(leaseMs == DEFAULT_LEASE ? options : options.lease(Duration.ofMillis(leaseMs)), wanted);
    }

    Optional<Driftwood> connectRejoining(String name, BooleanSupplier wanted) {
        return connect(options(programCredentials).name(name), wanted);
    }

    private static Optional<Driftwood> connect(Options options, BooleanSupplier wanted) {
        while (wanted.getAsBoolean()) {
            try {
                return Optional.of(Driftwood.connect(options));
            } catch (RefusedException e) {
                Clock.sleepMs(200);
            }
        }
        return Optional.empty();
    }

    private Options options(String credentials) {
        Options options = Options.seeds(seeds)
                .deadline(Duration.ofMillis(OutcomeCheck.DEADLINE_MS))
                .connectTimeout(Duration.ofSeconds(10));
        if (!nameFile.isEmpty()) options = options.cluster(name());
        return credentials.isEmpty() ? options : options.credentials(Path.of(credentials));
    }

    private String name() {
        try {
            return Files.readString(Path.of(nameFile));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
