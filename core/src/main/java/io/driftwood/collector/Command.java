package io.driftwood.collector;

import io.driftwood.wire.Horizon;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** What the coordinator asks of shards. Each can be repeated safely, and each gets the same {@link Answer}. */
public sealed interface Command {
    /** Only asks how the shard is. Between cycles it feeds the pacer; during a mark it is the poll of G5. */
    record Poll() implements Command {}

    /** G7: a new shard learns who has expired before any program hears of it. */
    record Open(Fence fence) implements Command {}

    /** G1. The shards are those that take part; marks for any other are dropped (Q2). */
    record Arm(long cycle, Horizon horizon, int[] shards) implements Command {}

    /** G3. */
    record Trace(long cycle, Fence fence) implements Command {}

    /** G6: the verdict. The term that it names for each shard travels beside it. */
    record Sweep(long cycle) implements Command {}

    default void write(Writer out) {
        switch (this) {
            case Poll _ -> out.u8(0);
            case Open open -> open.fence().write(out.u8(1));
            case Arm arm -> arm.horizon().write(out.u8(2).i64(arm.cycle()).ints(arm.shards()));
            case Trace trace -> trace.fence().write(out.u8(3).i64(trace.cycle()));
            case Sweep sweep -> out.u8(4).i64(sweep.cycle());
        }
    }

    static Command read(Reader in) {
        return switch (in.u8()) {
            case 0 -> new Poll();
            case 1 -> new Open(Fence.read(in));
            case 2 -> {
                long cycle = in.i64();
                int[] shards = in.ints();
                yield new Arm(cycle, Horizon.read(in), shards);
            }
            case 3 -> new Trace(in.i64(), Fence.read(in));
            case 4 -> new Sweep(in.i64());
            default -> throw new MalformedException("unknown command");
        };
    }
}
