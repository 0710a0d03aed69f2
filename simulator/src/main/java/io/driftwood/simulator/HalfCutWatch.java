package io.driftwood.simulator;

import io.driftwood.simulator.check.Oracle;
import io.driftwood.simulator.check.Promptness;
import io.driftwood.simulator.cluster.Cluster;
import io.driftwood.simulator.world.Frame;
import io.driftwood.simulator.world.Host;
import io.driftwood.simulator.world.Net;
import io.driftwood.simulator.world.World;
import io.driftwood.wire.Message;
import io.driftwood.wire.Reader;
import org.agrona.collections.LongArrayList;

/**
 * Judges the cycles while one program can't reach some shard. A read of a path that is stuck halfway holds what it has
 * come to, for several cycles, and the workload's books can't show that. So this one program is taken at its word.
 */
final class HalfCutWatch implements Cluster.CycleListener {
    private static final int SIGNATURE_BYTES = 12;

    private final Oracle oracle;
    private final Promptness promptness;
    private final LongArrayList reported = new LongArrayList();

    HalfCutWatch(World world, Net net, Oracle oracle, Host program) {
        this.oracle = oracle;
        promptness = new Promptness(world, "complete");
        net.tapSends(frame -> {
            if (frame.from() == program) noteMarks(frame);
        });
    }

    private void noteMarks(Frame frame) {
        Message type = frame.type();
        Reader in = frame.body();
        if (type == Message.DETOUR) {
            in.skip(SIGNATURE_BYTES);
            type = Message.read(in);
            in.u16();
        }
        if (type != Message.MARK) return;
        in.skip(SIGNATURE_BYTES + 2 * Long.BYTES);
        for (long ref : in.longs()) reported.addLong(ref);
    }

    @Override
    public void completed(boolean full) {
        if (full) promptness.cycleCompleted(oracle.garbageButBlanks(reported));
        reported.clear();
    }

    /** The first may have had its report before the cut. */
    boolean hasSeenEnough() {
        return promptness.cycles() > Promptness.PROMISED_CYCLES;
    }
}
