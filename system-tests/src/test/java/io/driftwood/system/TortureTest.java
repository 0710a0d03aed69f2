package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.driftwood.cli.Main;
import io.driftwood.testing.Timed;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short torture, small enough for two cores. If it fails, its directory is kept. */
@Timed
class TortureTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static JsonNode summary;
    private static int status;

    @BeforeAll
    static void torture() throws IOException {
        Path json = directory.resolve("torture.json");
        status = Main.commandLine(new Main())
                .execute(
                        "torture",
                        "--minutes=1.1",
                        "--seed=1",
                        "--keep-going",
                        "--nodes=4",
                        "--programs=2",
                        "--intensity=0.15",
                        "--only=kill,empty-disk,kill-all,split,one-way-cut,kill-program",
                        "--busy-machine", // other tests run beside this one
                        "--dir=" + directory,
                        "--json=" + json);
        summary = new ObjectMapper().readTree(json.toFile());
    }

    @Test
    void aShortRunBreaksNoPromise() {
        assertEquals(0, summary.get("violations").asInt(), summary::toPrettyString);
        assertEquals(summary.get("promise_5").asText().equals("kept") ? 0 : 3, status);
        for (String figure : new String[] {"operations_checked", "faults", "cycles", "member_counts_checked", "probes"})
            assertTrue(summary.get(figure).asLong() > 0, figure);
    }

    /** It is reported as skipped, with the reasons, where the run could not tell. */
    @Test
    void collectionPausesNoProgram() {
        String verdict = summary.get("promise_5").asText();
        assumeFalse(
                verdict.equals("inconclusive"), () -> "timing could not be judged: " + summary.get("promise_5_doubts"));
        assertEquals("kept", verdict, summary::toPrettyString);
    }
}
