package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.testing.Syncs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @Test
    void eachNewDirectoryIsSyncedIntoTheOneAbove(@TempDir Path top) throws IOException {
        assertEquals(
                List.of(top, top.resolve("a")), Syncs.during(() -> DurableFiles.createDirectories(top.resolve("a/b"))));
    }

    @Test
    void aFileIsSyncedBeforeItGetsItsNameAndItsDirectoryAfter(@TempDir Path top) throws IOException {
        Path file = Files.writeString(top.resolve("name"), "old");
        Path draft = Files.writeString(top.resolve("name.draft"), "left by a crash");
        assertEquals(List.of(draft, top), Syncs.during(() -> DurableFiles.write(file, "new")));
        assertEquals("new", Files.readString(file));
    }

    @Test
    void aMoveSyncsBothDirectoriesAndADeletionOne(@TempDir Path top) throws IOException {
        Path from = Files.createFile(top.resolve("file"));
        Path inner = Files.createDirectory(top.resolve("inner"));
        assertEquals(List.of(inner, top), Syncs.during(() -> DurableFiles.move(from, inner.resolve("file"))));
        assertEquals(List.of(inner), Syncs.during(() -> DurableFiles.delete(inner.resolve("file"))));
    }

    @Test
    void aTreeIsSyncedWithItsOwnName(@TempDir Path top) throws IOException {
        Path inner = Files.createDirectories(top.resolve("tree/inner"));
        Path file = Files.createFile(inner.resolve("file"));
        assertEquals(
                Set.of(top, top.resolve("tree"), inner, file),
                Set.copyOf(Syncs.during(() -> DurableFiles.syncTree(top.resolve("tree")))));
    }
}
