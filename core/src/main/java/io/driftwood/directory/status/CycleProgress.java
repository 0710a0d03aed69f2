package io.driftwood.directory.status;

import io.driftwood.wire.OutageBoundary;

/**
 * Whether cycles are being completed, as opposed to begun.
 *
 * @param boundary that of the latest cycle to begin
 * @param lastCompleted the latest that this coordinator has completed, or 0
 * @param unfinished how many it has begun since, the one under way included
 * @param sinceMs how long ago that was, or how long it has been the coordinator
 */
public record CycleProgress(OutageBoundary boundary, long lastCompleted, long unfinished, long sinceMs) {
    static final CycleProgress NONE = new CycleProgress(OutageBoundary.NONE, 0, 0, 0);
}
