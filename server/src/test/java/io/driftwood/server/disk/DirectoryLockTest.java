package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
    static final class Rival {
        private Rival() {}

        public static void main(String[] arguments) throws IOException {
            DirectoryLock.take(Path.of(arguments[0])).close();
            System.out.println("taken");
        }
    }

    @Test
    void anotherProcessIsKeptOutThoughTheLockFileHasBeenDeleted(@TempDir Path directory) throws Exception {
        try (var _ = DirectoryLock.take(directory)) {
            Files.delete(directory.resolve(DirectoryLock.FILE));
            String said = rival(directory);
            assertTrue(said.contains("is in use by a node in another process"), said);
        }
        assertTrue(rival(directory).contains("taken"));
    }

    private static String rival(Path directory) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Rival.class.getName(), directory.toString())
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
