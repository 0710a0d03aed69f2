package io.driftwood.storage;

import java.util.EnumMap;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers which kinds of write are failing, and says so once and not at every retry. */
final class Health {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    enum Part {
        LOG,
        RECORDS,
        CHECKPOINTS
    }

    private final EnumMap<Part, String> failures = new EnumMap<>(Part.class);

    void report(Part part, @Nullable String failure) {
        if (failure == null) {
            if (failures.remove(part) != null) LOG.info("The node's {} can be written again", words(part));
        } else if (failures.put(part, failure) == null) {
            LOG.error("The node's {} can't be written: {}", words(part), failure);
        }
    }

    private static String words(Part part) {
        return part.name().toLowerCase(Locale.ROOT);
    }

    @Nullable
    String failure(Part part) {
        return failures.get(part);
    }
}
