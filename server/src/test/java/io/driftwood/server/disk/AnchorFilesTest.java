package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.node.AnchorStore;
import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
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
        anchors.put("second", new byte[] {1, 1, 1, 1, 1, 1, 1, 1, 2}, List.of("first"))
                .putLong(0, 7);
        anchors.release();
        Map<String, byte[]> found = new AnchorFiles(memory).idle();
        assertEquals(Set.of("second"), found.keySet());
        assertArrayEquals(new byte[] {0, 0, 0, 0, 0, 0, 0, 7, 2}, found.get("second"));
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
        anchors.release();
        assertEquals(Set.of("own"), anchors.idle().keySet(), "whoever takes the usual name can't turn anchors off");
    }

    @Test
    void anAnchorThatIsDeletedIsWrittenAgainAndGoesOnFromItsOwnBytes() throws IOException {
        AnchorStore.Page page = anchors.put("own", new byte[16], List.of());
        page.putLong(0, 7);
        deleteAll();
        anchors.renew();
        page.putLong(8, 9);
        assertTrue(isLocked(directory().resolve("own")));
        byte[] stored = Files.readAllBytes(directory().resolve("own"));
        assertArrayEquals(ByteBuffer.allocate(16).putLong(7).putLong(9).array(), stored);
        anchors.release();
    }

    @Test
    void soIsOneThatIsDeletedJustBeforeAStop() throws IOException {
        anchors.put("own", new byte[] {7}, List.of());
        deleteAll();
        anchors.release();
        assertArrayEquals(new byte[] {7}, anchors.idle().get("own"));
    }

    @Test
    void orWithTheDirectoryThatTheSettingNames() throws IOException {
        anchors.put("own", new byte[] {7}, List.of());
        synchronized (anchors) {
            FileTrees.delete(memory);
        }
        anchors.release();
        assertArrayEquals(new byte[] {7}, anchors.idle().get("own"));
    }

    @Test
    void toCheckAnAnchorDoesNotDropItsLock() throws IOException {
        anchors.put("own", new byte[] {7}, List.of());
        anchors.renew();
        assertTrue(isLocked(directory().resolve("own")));
        anchors.release();
    }

    @Test
    void anchorsThatCannotBeReadAreNotTakenForNone() throws IOException {
        anchors.put("own", new byte[] {7}, List.of());
        anchors.release();
        Path failing = directory().resolve("failing");
        Files.createSymbolicLink(failing, failing);
        assertThrows(StorageException.class, anchors::idle);
    }

    /** With no renewal in the middle of it. */
    private void deleteAll() throws IOException {
        synchronized (anchors) {
            FileTrees.delete(directory());
        }
    }

    /** As the kernel has it, which Java's own table of locks does not follow. */
    private static boolean isLocked(Path file) throws IOException {
        String inode = ":" + Files.getAttribute(file, "unix:ino") + " ";
        for (Path open : FileTrees.list(Path.of("/proc/self/fdinfo"))) {
            try {
                if (Files.readAllLines(open).stream()
                        .anyMatch(line -> line.startsWith("lock:") && line.contains(inode))) return true;
            } catch (IOException closed) {
                // It was another test's.
            }
        }
        return false;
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
        absent.put("own", new byte[8], List.of()).putLong(0, 7);
        assertTrue(absent.isAnyMissing());
        absent.release();
        assertEquals(Map.of(), absent.idle());
    }

    private Path directory() throws IOException {
        try (Stream<Path> all = Files.list(memory)) {
            return all.sorted().findFirst().orElseThrow();
        }
    }
}
