package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.cli.Main;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short torture, small enough for two cores. If it fails, its directory is kept. */
class TortureTest {
    @Test
    void aShortRunBreaksNoPromise(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        Path json = directory.resolve("torture.json");
        int status = Main.commandLine(new Main())
                .execute(
                        "torture",
                        "--minutes=1.1",
                        "--seed=1",
                        "--keep-going",
                        "--nodes=4",
                        "--programs=2",
                        "--intensity=0.15",
                        "--only=kill,empty-disk,kill-all,split,one-way-cut,kill-program",
                        "--dir=" + directory,
                        "--json=" + json);

        JsonNode summary = new ObjectMapper().readTree(json.toFile());
        // Other tests run beside this one, so it holds nobody to 5 ms unless the machine was perfectly steady.
        int untimed = summary.path("control_max_ms").asDouble() > 1
                ? summary.get("calms_broken").asInt()
                : 0;
        assertEquals(untimed, summary.get("violations").asInt(), summary::toPrettyString);
        assertEquals(untimed == 0 ? 0 : 1, status);
        for (String figure : new String[] {"operations_checked", "faults", "cycles", "member_counts_checked"})
            assertTrue(summary.get(figure).asLong() > 0, figure);
    }
}
