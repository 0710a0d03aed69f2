package io.driftwood.storage;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S11. Notices work of the disk that neither fails nor ends. It picks a goal, such as the end of the operation that is under
 * way, times it, and then picks the next.
 */
final class StallWatch {
    private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);

    /** A longer gap between two looks means that the process was paused, which is not the disk's doing. */
    private static final long MAX_STEP_NS = 250_000_000;

    private final long limitNs;
    private final String complaint;
    private long goal;
    private long lookedNs;
    private long waitedNs;
    private boolean isStalled;

    /** @param what takes too long, as the subject of a sentence */
    StallWatch(String what, int limitSeconds) {
        limitNs = limitSeconds * 1_000_000_000L;
        complaint = what + " takes over " + limitSeconds + " s, so its disk hangs or is very slow";
    }

    /** Call it several times a second, with how far the work has come, and the goal to time if the last has been reached. */
    void look(long nowNs, long done, long nextGoal) {
        boolean wasStalled = isStalled;
        if (done < goal) {
            waitedNs += Math.min(nowNs - lookedNs, MAX_STEP_NS);
            isStalled |= waitedNs > limitNs;
        } else {
            // A disk that is late every time must not look well in between, or it would never be replaced.
            isStalled = waitedNs > limitNs && done < nextGoal;
            goal = nextGoal;
            waitedNs = 0;
        }
        lookedNs = nowNs;
        if (isStalled && !wasStalled) LOG.error("The node is in trouble: {}", complaint);
        if (wasStalled && !isStalled) LOG.info("It is no longer so that {}", complaint);
    }

    @Nullable
    String stall() {
        return isStalled ? complaint : null;
    }
}
