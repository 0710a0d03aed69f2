package io.driftwood.bench.load;

import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Retry;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Carries each message exactly once, through whatever happens to the cluster. */
final class ControlChannel {
    private ControlChannel() {}

    static void send(Schema schema, Ref channel, ControlMessage message) {
        try (TypedScope scope = schema.scope()) {
            Retry.once(() -> scope.send(channel, (Record) message));
        }
    }

    /** Null if nothing came in time, or the channel is out of reach. */
    static <T extends ControlMessage> @Nullable T receive(
            TypedScope scope, Ref channel, Class<T> type, Duration timeout) throws InterruptedException {
        try {
            return scope.receive(channel, type, timeout).orElse(null);
        } catch (RefusedException e) {
            return null;
        } catch (OutcomeUnknownException e) {
            Optional<?> late = Retry.outcome(e).flatMap(outcome -> (Optional<?>) outcome);
            return late.map(type::cast).orElse(null);
        }
    }
}
