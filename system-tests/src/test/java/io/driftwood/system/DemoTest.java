package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    @Test
    @Timeout(300)
    void aShortDemoPassesAndCleansUp(@TempDir Path directory) throws Exception {
        assertEquals(0, BenchTest.run("demo --seconds 9 --dir " + directory));
        try (var left = Files.list(directory)) {
            assertEquals(0, left.count());
        }
    }
}
