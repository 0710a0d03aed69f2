package io.driftwood.client;

import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The stand-ins that one attempt has given out. See {@code KeyIds}. */
final class StandInIds {
    private final Map<Integer, Long> byName = new HashMap<>();
    private final Map<Long, Integer> names = new HashMap<>();

    /** Several indexes may want the same object's id, so each waits for the one before. Guarded by the attempt. */
    CompletableFuture<?> latestChoice = CompletableFuture.completedFuture(null);

    /** @param serials the program's, so that no other attempt has the same */
    synchronized long of(int name, AtomicLong serials) {
        long standIn = byName.computeIfAbsent(name, first -> Refs.name(0) | serials.incrementAndGet());
        names.put(standIn, name);
        return standIn;
    }

    synchronized @Nullable Integer nameOf(long standIn) {
        return names.get(standIn);
    }
}
