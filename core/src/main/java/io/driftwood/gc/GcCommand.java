package io.driftwood.gc;

import io.driftwood.wire.MalformedException;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/** What the coordinator asks of shards. Each can be repeated safely, and each gets the same {@link ShardGcStatus}. */
public sealed interface GcCommand {
    /** Only asks how the shard is. Between cycles it feeds the pacer; during a mark it is the poll of G5. */
    record Poll() implements GcCommand {}

    /** Says who has expired, outside a cycle: to a new shard before any program hears of it (G7), or later (T5, M2). */
    record Open(ExpiredPrograms fence) implements GcCommand {}

    /** Q9: the same, to a shard that is to open under an outage boundary. */
    record OpenInOutage(ExpiredPrograms fence, OutageBoundary boundary) implements GcCommand {
        public static final int SINCE_PROTOCOL = 12;
    }

    /** G1. The shards are those that take part; marks for any other are dropped (Q2). */
    record BarrierOn(long cycle, OutageBoundary boundary, int[] shards) implements GcCommand {}

    /** G3. */
    record Trace(long cycle, ExpiredPrograms fence) implements GcCommand {}

    /** G6: the verdict, that the mark is over. */
    record Sweep(long cycle) implements GcCommand {}

    /** Whether a shard logs it before it answers. A leader whose log is stuck still answers the others. */
    default boolean isLogged() {
        return !(this instanceof Poll || this instanceof Sweep);
    }

    default void write(Writer out) {
        switch (this) {
            case Poll _ -> out.u8(0);
            case Open open -> open.fence().write(out.u8(1));
            case BarrierOn start ->
                start.boundary().write(out.u8(2).i64(start.cycle()).ints(start.shards()));
            case Trace trace -> trace.fence().write(out.u8(3).i64(trace.cycle()));
            case Sweep sweep -> out.u8(4).i64(sweep.cycle());
            case OpenInOutage open -> {
                open.fence().write(out.u8(5));
                open.boundary().write(out);
            }
        }
    }

    static GcCommand read(Reader in) {
        return switch (in.u8()) {
            case 0 -> new Poll();
            case 1 -> new Open(ExpiredPrograms.read(in));
            case 2 -> {
                long cycle = in.i64();
                int[] shards = in.ints();
                yield new BarrierOn(cycle, OutageBoundary.read(in), shards);
            }
            case 3 -> new Trace(in.i64(), ExpiredPrograms.read(in));
            case 4 -> new Sweep(in.i64());
            case 5 -> new OpenInOutage(ExpiredPrograms.read(in), OutageBoundary.read(in));
            default -> throw new MalformedException("unknown command");
        };
    }
}
