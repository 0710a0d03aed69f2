package io.driftwood.node;

import io.driftwood.directory.Strain;
import io.driftwood.platform.Loop;
import io.driftwood.raft.StateMachine;
import io.driftwood.shard.Shard;
import java.util.List;

/** Samples one loop's {@link Strain}. Each sample counts for half, however long it is, so one pause is soon forgotten. */
final class StrainMeter {
    private static final long SAMPLE_NS = 250_000_000;

    /** Every machine loses a little, and that is no news. */
    private static final int MIN_PERCENT = 10;

    private final Loop loop;
    private long sampledNs;
    private long starvedNs;
    private int percent;
    private Strain strain = Strain.NONE;

    StrainMeter(Loop loop) {
        this.loop = loop;
        sampledNs = loop.nanoTime();
        starvedNs = loop.starvedNs(sampledNs);
    }

    void endTurn(List<StateMachine> machines, long nowNs) {
        if (nowNs - sampledNs < SAMPLE_NS) return;
        long latestNs = loop.starvedNs(nowNs);
        percent = (percent + Math.clamp(100 * (latestNs - starvedNs) / (nowNs - sampledNs), 0, 100)) / 2;
        sampledNs = nowNs;
        starvedNs = latestNs;
        boolean isFallingBehind = false;
        for (int i = 0; i < machines.size(); i++)
            if (machines.get(i) instanceof Shard shard) isFallingBehind |= shard.sampleBacklog(nowNs);
        strain = percent < MIN_PERCENT && !isFallingBehind ? Strain.NONE : new Strain(percent, isFallingBehind);
    }

    Strain strain() {
        return strain;
    }
}
