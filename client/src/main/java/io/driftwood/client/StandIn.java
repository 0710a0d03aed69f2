package io.driftwood.client;

import io.driftwood.client.internal.ProgramProtocol;
import io.driftwood.platform.Link;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.message.JoinedMessage;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Says the farewell of a program whose loop has failed (T5). The shortage that it failed of may last. So this runs on that loop's own last
 * thread, and with the buffers that it has given back to that thread's pool.
 */
final class StandIn {
    /** As long as any close tries to leave. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private StandIn() {}

    /** Returns once the directory has agreed, and otherwise throws. */
    static void leaveFor(ProgramProtocol dead, Options options) {
        leaveFor(dead.identity(), options, TIMEOUT_NS);
    }

    static void leaveFor(JoinedMessage dead, Options options, long timeoutNs) {
        EventLoop loop = EventLoop.forClient(null, Link.Role.PROGRAM, options.credentials);
        if (options.addresses != null) loop.rememberIn(options.addresses);
        CallFuture<Void> left = new CallFuture<>();
        left.whenDone((none, failure) -> loop.close());
        var isOut = new AtomicBoolean();
        try {
            loop.runHere(() -> {
                Engine engine = new Engine(options, loop, loop, loop::wake, loop);
                loop.onRefused(engine.program::turnedAwayBy).onUnresolved(engine.program.seeds()::unresolved);
                engine.whenExpired(() -> isOut.set(true));
                engine.start(() -> engine.program.leaveFor(dead, timeoutNs, left), left);
                return engine;
            });
            left.join();
        } catch (CompletionException e) {
            // The steps after the answer are those that the dead loop may have failed in. A lambda that could not be
            // linked fails for ever.
            if (!isOut.get()) throw e;
        }
    }
}
