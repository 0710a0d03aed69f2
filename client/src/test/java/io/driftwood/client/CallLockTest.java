package io.driftwood.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallLockTest {
    private final CallLock lock = new CallLock();
    private final CompletableFuture<Void> deadline = new CompletableFuture<>();

    private CompletableFuture<String> stepOfAnotherThread() {
        AtomicReference<CompletableFuture<String>> step = new AtomicReference<>();
        Runnable begin = () -> step.set(lock.runAsync(
                () -> "done",
                () -> deadline.isDone() ? 0 : 1,
                delayNs -> delayNs == 0 ? CompletableFuture.allOf() : deadline));
        CompletableFuture.runAsync(begin, task -> new Thread(task).start()).join();
        return Objects.requireNonNull(step.get());
    }

    @Test
    void aStepWaitsForTheOutermostCallWithoutBlocking() {
        var step = lock.run(
                () -> {
                    var waiting = lock.run(this::stepOfAnotherThread, 0);
                    assertFalse(waiting.isDone());
                    return waiting;
                },
                0);
        assertEquals("done", step.getNow("waiting"));
    }

    @Test
    void aStepThatTheHolderWaitsForIsRefusedAtTheDeadline() {
        lock.run(
                () -> {
                    var waiting = stepOfAnotherThread();
                    deadline.complete(null);
                    return assertInstanceOf(
                            RefusedException.class,
                            assertThrows(CompletionException.class, waiting::join)
                                    .getCause());
                },
                0);
    }
}
