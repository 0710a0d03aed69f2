package io.driftwood.client.internal.threads;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MailboxTest {
    @Test
    void eachThreadsWorkRunsInOrderAndNoWakeUpIsLost() throws InterruptedException {
        Semaphore woken = new Semaphore(0);
        Mailbox<Void> mailbox = new Mailbox<>(woken::release, call -> {});
        int each = 100_000;
        int[] next = new int[4];
        for (int t = 0; t < next.length; t++) {
            int thread = t;
            new Thread(() -> {
                        for (int i = 0; i < each; i++) {
                            int mine = i;
                            mailbox.post(() -> assertEquals(mine, next[thread]++), null, Integer.MAX_VALUE);
                        }
                    })
                    .start();
        }
        while (Arrays.stream(next).sum() < next.length * each) {
            assertTrue(woken.tryAcquire(60, TimeUnit.SECONDS), "work is waiting, and nobody woke the loop");
            do mailbox.drain(100);
            while (!mailbox.sleep());
        }
    }

    @Test
    void itIsBoundedAndWakesOnce() {
        Semaphore woken = new Semaphore(0);
        Mailbox<Void> mailbox = new Mailbox<>(woken::release, call -> {});
        for (int i = 0; i < 3; i++) assertTrue(mailbox.post(() -> {}, null, 3));
        assertFalse(mailbox.post(() -> {}, null, 3));
        assertEquals(1, woken.availablePermits());
    }
}
