package io.driftwood.simulator.disk;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.storage.Packer;
import io.driftwood.storage.Storage;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StorageCrashTest {
    private static final int SEEDS = Integer.getInteger("storage.seeds", 300);

    @Test
    void aCrashAfterAnyStepKeepsAPrefixThatIncludesAllThatWasDurable() {
        for (int seed = 0; seed < 5; seed++) {
            for (int steps = 0; steps < 300; steps++) {
                var user = new StorageUser(seed);
                for (int i = 0; i < steps; i++) user.step();
                assertDoesNotThrow(user::crashAndCheck, "seed " + seed + ", " + steps + " steps");
                user.checkContents();
            }
        }
    }

    @Test
    void survivesRepeatedCrashesOnADiskThatFillsAndFails() {
        for (int i = 0; i < SEEDS; i++) {
            int seed = i;
            assertDoesNotThrow(() -> torment(seed), "seed " + seed);
        }
    }

    private static void torment(long seed) {
        var user = new StorageUser(seed);
        var random = new SplittableRandom(~seed);
        for (int round = 0; round < 40; round++) {
            user.disk.setFull(random.nextInt(8) == 0);
            user.disk.setFailing(random.nextInt(8) == 0);
            for (int steps = random.nextInt(random.nextBoolean() ? 5 : 60); steps > 0; steps--) user.step();
            if (random.nextBoolean()) user.crashAndCheck();
            else user.pass(random.nextInt(200_000_000));
        }
        user.disk.setFull(false);
        user.disk.setFailing(false);
        user.checkContents();
        user.crashAndCheck();
        user.checkContents();
    }

    @Test
    void noCrashAmongLargeBatchesLeavesTheEndInDoubt() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var user = new StorageUser(seed);
            var random = new SplittableRandom(~seed);
            for (int life = 0; life < 10; life++) {
                for (int batches = random.nextInt(8); batches > 0; batches--) {
                    user.appendTooMuchToCopy();
                    user.pass(random.nextInt(1_000_000));
                }
                user.crashAndCheck();
                assertFalse(user.storage().isEndInDoubt(_ -> false), "seed " + seed);
            }
        }
    }

    @Test
    void aFullDiskSaysWhyAndRecoversWhenSpaceReturns() {
        var user = new StorageUser(1);
        Storage storage = user.storage();
        user.pass(10_000_000);
        long durable = storage.durable();
        user.disk.setFull(true);
        storage.group(9).append(1, 1, 0, new Packer().pack(new byte[100], 0, 100));
        user.pass(5_000_000_000L);
        assertEquals(durable, storage.durable());
        assertFalse(storage.hasRoom());
        assertTrue(String.valueOf(storage.trouble()).contains("No space left on device"));

        user.disk.setFull(false);
        user.pass(1_000_000_000);
        assertEquals(storage.position(), storage.durable());
        assertTrue(storage.hasRoom());
        assertNull(storage.trouble());
    }
}
