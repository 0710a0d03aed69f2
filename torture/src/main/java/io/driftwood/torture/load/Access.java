package io.driftwood.torture.load;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Options;
import io.driftwood.client.RefusedException;
import io.driftwood.torture.check.OutcomeCheck;
import io.driftwood.torture.record.Clock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * How to reach the cluster.
 *
 * @param credentials a directory with the cluster's certificate and a token, or empty
 */
public record Access(List<String> seeds, String credentials) {
    public Watcher watch() {
        return new Watcher(Operator.connect(options()));
    }

    /** Keeps trying for as long as it is wanted. */
    Optional<Driftwood> connect(String name, long leaseMs, BooleanSupplier wanted) {
        while (wanted.getAsBoolean()) {
            try {
                return Optional.of(Driftwood.connect(options().name(name).lease(Duration.ofMillis(leaseMs))));
            } catch (RefusedException e) {
                Clock.sleepMs(200);
            }
        }
        return Optional.empty();
    }

    private Options options() {
        Options options = Options.seeds(seeds)
                .deadline(Duration.ofMillis(OutcomeCheck.DEADLINE_MS))
                .connectTimeout(Duration.ofSeconds(10));
        return credentials.isEmpty() ? options : options.credentials(Path.of(credentials));
    }
}
