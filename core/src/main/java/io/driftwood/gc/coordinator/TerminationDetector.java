package io.driftwood.gc.coordinator;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.ShardGcStatus;
import java.util.Map;
import java.util.TreeMap;

/**
 * G5: tells when a mark is over, by two waves of polls, after Mattern ("Algorithms for distributed termination
 * detection", 1987).
 *
 * <p>One passive wave is not enough: a shard that has answered can be woken by a mark from one that answers later, once
 * that mark is acknowledged. If no shard was active between two passive answers, there was an instant between the waves
 * when all were passive at once.
 *
 * <p>Mattern's four counters count messages, which here may be lost or repeated. Instead a sender stays active until its
 * marks are acknowledged, and counts its own activity. Each leader counts for itself, hence the terms.
 *
 * <p>G18. Where leaders keep changing, no two waves would find the same ones. But the second wave need only show that each
 * shard, when it was passive, already had every mark that was acknowledged in the first. A log that has taken no batch of marks
 * since shows that too, whatever its new leader is doing.
 */
final class TerminationDetector {
    enum Result {
        /** Some shard has marking to do, or marks that are not acknowledged. */
        ACTIVE,
        /** None has, but it takes another wave to be sure. */
        PASSIVE,
        TERMINATED
    }

    private Map<Integer, ShardGcStatus> lastWave = Map.of();

    /** @param wave every shard's answer to a poll that was sent after the last wave had ended */
    Result onWave(Map<Integer, ShardGcStatus> wave) {
        check(lastWave.isEmpty() || lastWave.keySet().equals(wave.keySet()), "G5: every wave asks the same shards");
        boolean allPassive = wave.values().stream().allMatch(ShardGcStatus::passive);
        boolean unchanged = wave.values().stream().allMatch(this::isUnchanged);
        lastWave = wave;
        if (unchanged) return Result.TERMINATED;
        return allPassive ? Result.PASSIVE : Result.ACTIVE;
    }

    /** Takes later answers of some shards in place of those in the last wave. The next must begin after these have come. */
    void amend(Map<Integer, ShardGcStatus> answers) {
        lastWave = new TreeMap<>(lastWave);
        lastWave.putAll(answers);
    }

    /** Whether no shard has marked anything since the last wave. Then the mark only waits, as for a lost frame or a leader. */
    boolean isStalled(Map<Integer, ShardGcStatus> wave) {
        return wave.values().stream().allMatch(this::hasDoneNothing);
    }

    private boolean isUnchanged(ShardGcStatus now) {
        ShardGcStatus before = lastWave.get(now.shard());
        if (before == null || !before.passive()) return false;
        if (before.term() != now.term()) return now.arrivalStamp() != 0 && before.arrivalStamp() == now.arrivalStamp();
        return now.passive() && hasDoneNothing(now);
    }

    private boolean hasDoneNothing(ShardGcStatus now) {
        ShardGcStatus before = lastWave.get(now.shard());
        return before != null && before.term() == now.term() && before.slices() == now.slices();
    }

    int[] activeShards() {
        return lastWave.values().stream()
                .filter(status -> !status.passive())
                .mapToInt(ShardGcStatus::shard)
                .toArray();
    }
}
