package io.driftwood.torture.record;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecorderTest {
    @Test
    void theLastWordOnEachCallIsReadBack(@TempDir Path directory) throws IOException {
        try (Recorder recorder = new Recorder(directory, "p", Clock.anchoredNow())) {
            Recorder.Entry awaited = recorder.begin(LoadNames.REGISTER, "swap", "a \"b\"")
                    .value(5)
                    .announce();
            awaited.end(CallOutcome.UNKNOWN, 0);
            Clock.sleepMs(2);
            awaited.done(4);
            recorder.begin(LoadNames.REGISTER, "write", "c").announce();
        }
        Files.writeString(directory.resolve("p.jsonl"), "{\"id\":9,\"wh", StandardOpenOption.APPEND);

        List<Call> calls = History.read(List.of(directory)).calls();
        assertEquals(
                List.of(CallOutcome.DONE, CallOutcome.PENDING),
                calls.stream().map(Call::outcome).toList());
        Call swap = calls.getFirst();
        assertEquals(List.of("a \"b\"", 5L, 4L), List.of(swap.key(), swap.value(), swap.result()));
        assertTrue(swap.waited() < swap.end() - swap.start());
    }
}
