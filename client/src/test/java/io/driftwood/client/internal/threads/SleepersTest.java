package io.driftwood.client.internal.threads;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SleepersTest {
    private final List<Thread> lookouts = new CopyOnWriteArrayList<>();
    private final Sleepers sleepers = new Sleepers(200_000_000, task -> {
        Thread lookout = new Thread(task);
        lookouts.add(lookout);
        lookout.start();
    });
    private final AtomicInteger roused = new AtomicInteger();
    private final List<Thread> threads = new ArrayList<>();

    private void startSleepers(int count) throws InterruptedException {
        CountDownLatch inBed = new CountDownLatch(count);
        for (int i = 0; i < count; i++) {
            Thread thread = new Thread(() -> {
                Sleepers.Bed bed = sleepers.enter();
                inBed.countDown();
                while (bed.sleep()) Thread.onSpinWait();
                bed.leave();
                roused.incrementAndGet();
            });
            thread.setDaemon(true);
            thread.start();
            threads.add(thread);
        }
        inBed.await();
    }

    @Test
    void thoseThatNobodyWakesAreRousedThoughOthersHaveLeftAndThenTheLookoutGoes() throws InterruptedException {
        for (int round = 1; round <= 2; round++) {
            Sleepers.Bed first = sleepers.enter();
            startSleepers(3);
            Sleepers.Bed between = sleepers.enter();
            startSleepers(3);
            Sleepers.Bed newest = sleepers.enter();
            between.leave();
            first.leave();
            newest.leave();
            for (Thread thread : threads) thread.join();
            assertEquals(6 * round, roused.get());
            for (Thread lookout : lookouts) lookout.join();
        }
    }

    @Test
    void aWaiterThatSharesTheTimerStillLooksAfterItsCall() throws InterruptedException {
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            CompletableFuture<Boolean> call = new CompletableFuture<>();
            calls.add(call);
            Thread thread = new Thread(() -> {
                Waiter<Boolean> waiter = new Waiter<>(call, answered -> {});
                waiter.sleepers = sleepers;
                waiter.lookout = () -> {
                    call.complete(true);
                    return Waiter.FIRST_LOOK_NS;
                };
                waiter.block();
            });
            thread.setDaemon(true);
            thread.start();
            threads.add(thread);
        }
        for (Thread thread : threads) thread.join();
        assertEquals(10, calls.stream().filter(CompletableFuture::isDone).count());
    }
}
