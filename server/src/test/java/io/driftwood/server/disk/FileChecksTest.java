package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.server.BackupFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A link to itself makes every look at it fail, as a failing disk would, even for root. */
class FileChecksTest {
    private final Path directory;

    FileChecksTest(@TempDir Path directory) {
        this.directory = directory;
    }

    private Path failing(String name) throws IOException {
        return Files.createSymbolicLink(directory.resolve(name), directory.resolve(name));
    }

    @Test
    void whatTheSystemSaysIsMissingIsMissing() throws IOException {
        Path file = Files.createFile(directory.resolve("file"));
        assertTrue(FileChecks.isRegularFile(file));
        assertFalse(FileChecks.isDirectory(file));
        assertFalse(FileChecks.exists(directory.resolve("absent/below")));
        assertFalse(FileChecks.exists(file.resolve("far/below")));
    }

    @Test
    void anErrorIsNoAnswer() throws IOException {
        Path path = failing("any");
        assertThrows(IOException.class, () -> FileChecks.exists(path));
        assertThrows(IOException.class, () -> FileChecks.isDirectory(path.resolve("below")));
        assertThrows(UncheckedIOException.class, () -> FileChecks.Unchecked.exists(path));
    }

    @Test
    void aCopyWhoseMarkerCannotBeSeenDoesNotPassForTheOriginal() throws IOException {
        failing(Seal.COPIED_FILE);
        assertThrows(IOException.class, () -> Seal.isCopy(directory));
    }

    @Test
    void aBackupThatCannotBeSeenIsNotCalledPartial() throws IOException {
        failing("manifest");
        assertThrows(IOException.class, () -> new BackupFiles(directory).read());
    }
}
