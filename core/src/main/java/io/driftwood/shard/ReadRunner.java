package io.driftwood.shard;

import io.driftwood.gc.local.ClientRootSet;
import io.driftwood.platform.Loop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.function.BooleanSupplier;

/** M4. A READ frame is in no log, so its leader may cut it short by its own clock. The rest is BUSY, and the program asks again. */
final class ReadRunner {
    /** Far more than a frame takes that was sized for its calls, and far less than an election. */
    private static final long MAX_NS = 50_000_000;

    private final Interpreter interpreter;
    private final Loop loop;
    private final RunningFrame running = new RunningFrame();
    private final BooleanSupplier refuseIfLate = this::refuseIfLate;
    private long sinceNs;

    ReadRunner(Interpreter interpreter, Loop loop) {
        this.interpreter = interpreter;
        this.loop = loop;
    }

    /** Appends an outcome for each request to the reply, and returns how many there were. */
    int run(Reader requests, int program, FrameKind kind, long number, Writer reply, ClientRootSet roots, long nowNs) {
        sinceNs = nowNs;
        interpreter.run(requests, running.begin(program, kind, number, reply), roots, refuseIfLate);
        return running.count;
    }

    private boolean refuseIfLate() {
        if (loop.nanoTime() - sinceNs > MAX_NS) running.refuseRest();
        return false;
    }
}
