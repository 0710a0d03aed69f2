package io.driftwood.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BadSettingsTest {
    @Test
    void badSettingsAreExplained(@TempDir Path directory) throws IOException {
        var driftwood = new Commands(directory);
        String node = "node --cluster c --host h --data d --seeds 127.0.0.1:1,127.0.0.1:2,127.0.0.1:3 ";
        driftwood.fails(node + "--listen 0.0.0.0:7400", "--credentials", "--insecure");
        driftwood.fails(node + "--listen 0.0.0.0:7400 --insecure", "give --advertise");
        driftwood.fails(node + "--listen nowhere", "host:port");
        driftwood.fails(node + "--memory lots", "not a size");
        driftwood.fails(node + "--grace 5", "not a time");
        driftwood.fails(node + "--credentials missing", "driftwood certs");
        driftwood.fails("node --data d", "--seeds");
        driftwood.fails(node.replace("--cluster c ", "").strip(), "--cluster");
        driftwood.fails(node.replace("--cluster c", "--cluster c/d").strip(), "a cluster's name");
        Files.writeString(directory.resolve("node.conf"), "colour = red\n");
        driftwood.fails("node --config node.conf", "'colour'");
        driftwood.fails("status", "cluster up");
    }
}
