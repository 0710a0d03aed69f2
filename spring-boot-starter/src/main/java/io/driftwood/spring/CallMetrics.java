package io.driftwood.spring;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.CallListener;
import io.driftwood.client.ChannelFullException;
import io.driftwood.client.ConflictException;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.HeapFullException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.OverloadedException;
import io.driftwood.client.RefusedException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The timer {@code driftwood.calls}, by {@code kind} and {@code outcome}. It needs nothing of Spring. */
public final class CallMetrics implements CallListener, MeterBinder {
    /** The connection is made before there is any registry to bind to. */
    private final CompositeMeterRegistry registries = new CompositeMeterRegistry();

    /** By kind and outcome. Each is made at its first use, since most never happen and a histogram is many series. */
    private final Map<Kind, Map<String, Timer>> timers = new EnumMap<>(Kind.class);

    public CallMetrics() {
        for (Kind kind : Kind.values()) timers.put(kind, new ConcurrentHashMap<>());
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        registries.add(registry);
    }

    @Override
    public void ended(Kind kind, long tookNs, @Nullable Throwable failure) {
        timer(kind, outcome(failure)).record(tookNs, TimeUnit.NANOSECONDS);
    }

    private Timer timer(Kind kind, String outcome) {
        Map<String, Timer> byOutcome = requireNonNull(timers.get(kind));
        Timer timer = byOutcome.get(outcome);
        if (timer != null) return timer;
        timer = Timer.builder("driftwood.calls")
                .description("Calls to the cluster, from when they were made until they ended")
                .tag("kind", kind.name().toLowerCase(Locale.ROOT))
                .tag("outcome", outcome)
                .register(registries);
        byOutcome.put(outcome, timer);
        return timer;
    }

    private static String outcome(@Nullable Throwable failure) {
        if (failure == null) return "ok";
        if (failure instanceof ConflictException) return "conflict";
        if (failure instanceof OverloadedException) return "overloaded";
        if (failure instanceof HeapFullException || failure instanceof ChannelFullException) return "full";
        if (failure instanceof RefusedException) return "refused";
        if (failure instanceof OutcomeUnknownException) return "unknown";
        if (failure instanceof ExpiredException) return "expired";
        return "error";
    }
}
