package io.driftwood.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.LeaseRange;
import io.driftwood.server.ServerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsTest {
    @Test
    void flagsOverrideTheConfigFile(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("node.conf"), """
                # a comment
                cluster = freight
                listen = 0.0.0.0:7400
                advertise = a:7400
                insecure = true
                seeds = x:1,y:1,z:1
                data = /var/lib/driftwood
                memory = 1.5g
                grace = 1m
                """);
        var command = new NodeCommand();
        Main.commandLine(command)
                .parseArgs("--config", file.toString(), "--seeds", "a:7400,b:7400,c:7400", "--lease=never", "--host=h");
        ServerSettings settings = command.withConfig(_ -> {}).settings();
        assertEquals(List.of("a:7400", "b:7400", "c:7400"), settings.node().seeds());
        assertEquals(3L << 29, settings.node().memoryLimitBytes());
        assertEquals(60_000_000_000L, settings.node().directory().graceNs());
        assertEquals(LeaseRange.NEVER, settings.node().directory().lease());
        assertTrue(settings.insecure());
    }
}
