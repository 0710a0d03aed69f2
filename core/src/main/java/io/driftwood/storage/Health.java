package io.driftwood.storage;

import java.util.EnumMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers which kinds of write are failing, and says so once and not at every retry. */
final class Health {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    enum Part {
        LOG("the log, so this node acknowledges nothing"),
        RECORD("the node's records"),
        CHECKPOINT("a checkpoint");

        private final String what;

        Part(String what) {
            this.what = what;
        }
    }

    private final EnumMap<Part, String> troubles = new EnumMap<>(Part.class);

    void report(Part part, @Nullable String failure) {
        if (failure == null) {
            if (troubles.remove(part) != null) LOG.info("The disk takes writes again ({})", part);
            return;
        }
        String trouble = "cannot write " + part.what + ": " + failure;
        if (troubles.put(part, trouble) == null) LOG.error("Disk trouble: {}", trouble);
    }

    boolean isFailing(Part part) {
        return troubles.containsKey(part);
    }

    @Nullable
    String worst() {
        return troubles.isEmpty() ? null : troubles.values().iterator().next();
    }
}
