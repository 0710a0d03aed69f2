package io.driftwood.client.typed;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** One reading of an object or a message. It is {@link #begin begun} only if some record in it has more than this program knows of. */
final class ObjectReading {
    private static final AtomicLong CLOCK = new AtomicLong();

    final ObjectPlace place;

    // Only the thread that decodes changes these, before any other has its records.
    private long time;
    private List<Displacements> watched = List.of();

    /** Where one of its records was. */
    record At(ObjectReading reading, InnerPath path) {}

    ObjectReading(ObjectPlace place) {
        this.place = place;
    }

    /** False in a program that has never met another version's data, which so pays nothing more when it writes. */
    static boolean hasAnyBegun() {
        return CLOCK.get() != 0;
    }

    /** Orders this JVM's readings and displacements. */
    static long tick() {
        return CLOCK.incrementAndGet();
    }

    At at(InnerPath path) {
        if (time == 0) begin();
        return new At(this, path);
    }

    private void begin() {
        watched = place.halves().stream().map(Displacements::watch).toList();
        time = tick();
    }

    long time() {
        return time;
    }

    /** @param half one of its place's {@link ObjectPlace#halves} */
    Displacements displacementsOf(ObjectPlace half) {
        return watched.get(place.halves().indexOf(half));
    }
}
