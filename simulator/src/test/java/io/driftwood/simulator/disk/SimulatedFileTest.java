package io.driftwood.simulator.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SimulatedFileTest {
    private static final int BLOCK = SimulatedDisk.BLOCK_BYTES;

    @Test
    void compressionChangesNothingThatAReadFinds() {
        var random = new Random(1);
        var plain = new SimulatedFile();
        var compressed = new SimulatedFile();
        for (int step = 0; step < 5000; step++) {
            long seed = random.nextLong();
            for (SimulatedFile file : List.of(plain, compressed)) change(file, new Random(seed));
            for (int passes = random.nextInt(3); passes > 0; passes--) compressed.compressIfIdle();
            assertEquals(plain.size(), compressed.size());
            if (random.nextBoolean()) assertArrayEquals(bytesOf(plain), bytesOf(compressed));
        }
    }

    private static void change(SimulatedFile file, Random random) {
        switch (random.nextInt(8)) {
            case 0 -> file.sync();
            case 1 -> file.crash(random, BLOCK);
            case 2 -> file.shrink(BLOCK * random.nextInt(64));
            default -> {
                byte[] bytes = new byte[BLOCK * random.nextInt(1, 4)];
                random.nextBytes(bytes);
                file.write(BLOCK * random.nextInt(32), ByteBuffer.wrap(bytes), bytes.length);
            }
        }
    }

    private static byte[] bytesOf(SimulatedFile file) {
        ByteBuffer all = ByteBuffer.allocate(64 * BLOCK);
        file.read(0, all);
        return all.array();
    }
}
