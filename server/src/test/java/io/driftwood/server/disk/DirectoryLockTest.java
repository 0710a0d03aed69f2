package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
    private static final int REFUSED = 3;

    @Test
    void aRefusedSecondOpeningKeepsOtherProcessesOut(@TempDir Path home) throws IOException {
        Path data = home.resolve("data");
        try (var _ = FileDisk.open(data, Runnable::run)) {
            Path alias = Files.createSymbolicLink(home.resolve("alias"), data);
            assertThrows(StorageException.class, () -> FileDisk.open(data, Runnable::run));
            assertThrows(StorageException.class, () -> FileDisk.open(alias, Runnable::run));
            assertEquals(REFUSED, openInAnotherProcess(data));
        }
        assertEquals(0, openInAnotherProcess(data));
    }

    private static int openInAnotherProcess(Path data) throws IOException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        return new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Opener.class.getName(), data.toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .onExit()
                .join()
                .exitValue();
    }

    static final class Opener {
        private Opener() {}

        static void main(String[] arguments) {
            try {
                FileDisk.open(Path.of(arguments[0]), Runnable::run).close();
            } catch (StorageException e) {
                System.exit(REFUSED);
            }
        }
    }
}
