package io.driftwood.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
        ServerSettings settings = command.withConfig().settings();
        assertEquals(List.of("a:7400", "b:7400", "c:7400"), settings.node().seeds());
        assertEquals(3L << 29, settings.node().memoryLimitBytes());
        assertEquals(60_000_000_000L, settings.node().directory().graceNs());
        assertEquals(-1, settings.node().directory().leaseMs());
        assertTrue(settings.insecure());
    }

    @Test
    void badSettingsAreExplained(@TempDir Path directory) throws IOException {
        var driftwood = new Commands(directory);
        String node = "node --host h --data d --seeds 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 ";
        driftwood.fails(node + "--listen 0.0.0.0:7400", "--credentials", "--insecure");
        driftwood.fails(node + "--listen 0.0.0.0:7400 --insecure", "give --advertise");
        driftwood.fails(node + "--listen nowhere", "host:port");
        driftwood.fails(node + "--memory lots", "not a size");
        driftwood.fails(node + "--grace 5", "not a time");
        driftwood.fails(node + "--credentials missing", "driftwood certs");
        driftwood.fails("node --data d", "--seeds");
        Files.writeString(directory.resolve("node.conf"), "colour = red\n");
        driftwood.fails("node --config node.conf", "'colour'");
        driftwood.fails("status", "cluster up");
    }
}
