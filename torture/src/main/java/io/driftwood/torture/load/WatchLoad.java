package io.driftwood.torture.load;

import io.driftwood.client.Scope;
import io.driftwood.client.Watch;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedTransaction;
import io.driftwood.torture.record.Footprint;
import io.driftwood.torture.record.LoadNames;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Follows a watch until its session stops. Each value is a reading in the ledger, which shows one that is stale or was never
 * committed. Whenever the watch has had nothing to say for a second, a plain transaction looks whether it should have.
 */
final class WatchLoad<T extends @Nullable Object> {
    private static final Duration QUIET = Duration.ofSeconds(1);

    private final RecordingSession session;
    private final String name;
    private final Watch<T> watch;
    private final Function<Scope, T> lookDirectly;
    private final Function<T, Footprint> footprint;
    private @Nullable Footprint latest;

    private WatchLoad(
            RecordingSession session,
            String name,
            Watch<T> watch,
            Function<Scope, T> lookDirectly,
            Function<T, Footprint> footprint) {
        this.session = session;
        this.name = name;
        this.watch = watch;
        this.lookDirectly = lookDirectly;
        this.footprint = footprint;
    }

    /** @param query reads what the watch does */
    static <T extends @Nullable Object> void start(
            RecordingSession session,
            Schema schema,
            String name,
            Watch<T> watch,
            Function<TypedTransaction, T> query,
            Function<T, Footprint> footprint) {
        String unique = name + " #" + RecordingSession.freshValue();
        session.flatOut(new WatchLoad<>(
                session, unique, watch, scope -> schema.in(scope).transact(query), footprint)::step);
    }

    private void step(Scope scope) {
        long startUs = session.recorder().clock().nowUs();
        try {
            latest = footprint.apply(watch.next(QUIET));
            RecordedAttempt.saw(session, latest, startUs);
            session.begin(LoadNames.FOLLOW, "next", name).since(startUs).done(0);
        } catch (TimeoutException quiet) {
            session.number(
                    session.begin(LoadNames.FOLLOW, "is-behind", name),
                    () -> Objects.equals(footprint.apply(lookDirectly.apply(scope)), latest) ? 0 : 1);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
