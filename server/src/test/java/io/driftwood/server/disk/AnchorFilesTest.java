package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class AnchorFilesTest {
    private final Path memory;
    private final AnchorFiles anchors;

    AnchorFilesTest(@TempDir Path memory) {
        this.memory = memory;
        anchors = new AnchorFiles(memory);
    }

    @Test
    void whatIsStoredIsFoundByTheNextStartAndWhatItReplacesIsNot() {
        anchors.put("first", new byte[] {1}, List.of());
        anchors.release();
        anchors.put("second", new byte[] {1, 2}, List.of("first")).put(0, (byte) 7);
        anchors.release();
        Map<String, byte[]> found = new AnchorFiles(memory).idle();
        assertEquals(Set.of("second"), found.keySet());
        assertArrayEquals(new byte[] {7, 2}, found.get("second"));
    }

    @Test
    void thoseOfWipedClustersGoOldestFirst() throws IOException {
        for (int n = 0; n < AnchorFiles.MAX_IDLE + 40; n++) {
            anchors.put("anchor-" + n, new byte[] {1}, List.of());
            anchors.release();
            Files.setLastModifiedTime(directory().resolve("anchor-" + n), FileTime.fromMillis(1000L * n));
        }
        assertTrue(anchors.idle().containsKey("anchor-0"), "the node that sweeps may need the oldest");
        Set<String> left = anchors.idle().keySet();
        assertEquals(AnchorFiles.MAX_IDLE, left.size());
        assertFalse(left.contains("anchor-39"));
        assertTrue(left.contains("anchor-40"));
    }

    @Test
    void aDirectoryThatOthersCanEnterIsNeitherReadNorWritten() throws IOException {
        anchors.put("planted", new byte[] {1}, List.of());
        anchors.release();
        Files.setPosixFilePermissions(directory(), PosixFilePermissions.fromString("rwxrwxrwx"));
        assertEquals(Map.of(), anchors.idle());
        anchors.put("own", new byte[] {1}, List.of("planted"));
        assertFalse(Files.exists(directory().resolve("own")));
        assertTrue(Files.exists(directory().resolve("planted")));
    }

    @Test
    void norIsALinkToAPrivateOne() throws IOException {
        anchors.put("planted", new byte[] {1}, List.of());
        anchors.release();
        Path directory = directory();
        Files.createSymbolicLink(directory, Files.move(directory, memory.resolve("elsewhere")));
        assertEquals(Map.of(), anchors.idle());
    }

    @Test
    void aMachineWithNoSuchDirectoryHasNone() {
        var absent = new AnchorFiles(memory.resolve("absent"));
        assertEquals(7, absent.put("own", new byte[] {7}, List.of()).get(0));
        assertEquals(Map.of(), absent.idle());
    }

    private Path directory() throws IOException {
        try (Stream<Path> all = Files.list(memory)) {
            return all.findFirst().orElseThrow();
        }
    }
}
