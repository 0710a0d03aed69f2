package io.driftwood.admin.local;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineMemoryTest {
    @ParameterizedTest
    @CsvSource({
        "0::/data.slice/driftwood.service, data.slice/driftwood.service/memory.high, 1000",
        "0::/data.slice/driftwood.service, data.slice/memory.high, 1000",
        "0::/data.slice/driftwood.service, data.slice/memory.max, 1000",
        "0::/, memory.high, 1000",
        "0::/data.slice/driftwood.service, data.slice/other.service/memory.high, 5000",
        "4:memory:/data.slice/driftwood.service, data.slice/memory.high, 9223372036854775807"
    })
    void theLowestLimitOfItsGroupAndOfThoseAboveCounts(
            String membership, String limited, long expected, @TempDir Path directory) throws IOException {
        Path root = directory.resolve("cgroup");
        Path own = Files.createDirectories(root.resolve("data.slice/driftwood.service"));
        Files.createDirectories(root.resolve("data.slice/other.service"));
        Files.writeString(own.resolve("memory.high"), "max\n");
        Files.writeString(own.resolve("memory.max"), "5000\n");
        Files.writeString(root.resolve(limited), "1000\n");
        Path memberships = Files.writeString(directory.resolve("memberships"), membership + "\n");
        assertEquals(expected, MachineMemory.lowestLimit(memberships, root));
    }
}
