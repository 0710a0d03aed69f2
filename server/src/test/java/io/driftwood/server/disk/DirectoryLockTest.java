package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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

    @Test
    void anotherProcessIsKeptOutThoughTheLockFileHasBeenDeleted(@TempDir Path data) throws IOException {
        try (var _ = FileDisk.open(data, Runnable::run)) {
            Files.delete(data.resolve(DirectoryLock.FILE));
            assertEquals(REFUSED, openInAnotherProcess(data));
        }
        assertEquals(0, openInAnotherProcess(data));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeOpensADirectoryThatItsStartScriptHasLocked(@TempDir Path data) throws IOException {
        assertEquals(0, openInAnotherProcess(data, "flock", "-n", data.toString()));
    }

    /** Only the shell can name it, whatever the locale of the tests. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeOpensADirectoryWhoseNameIsNotUtf8(@TempDir Path home) throws IOException {
        assumeTrue(Files.exists(Path.of("/usr/share/i18n/locales/de_DE")));
        String script = """
                localedef -i de_DE -f ISO-8859-1 "$5/latin1"
                export LOCPATH="$5" LC_ALL=latin1
                [ "$(locale charmap)" = ISO-8859-1 ] && exec "$1" "$2" "$3" "$4" "$5/$(printf 'm\\374nchen')"
                """;
        assertEquals(0, openInAnotherProcess(home, "sh", "-c", script, "sh"));
    }

    private static int openInAnotherProcess(Path data, String... wrapper) throws IOException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        List<String> command = new ArrayList<>(List.of(wrapper));
        command.addAll(
                List.of(java, "-cp", System.getProperty("java.class.path"), Opener.class.getName(), data.toString()));
        return new ProcessBuilder(command)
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
                System.exit(
                        String.valueOf(e.getMessage()).contains("is in use by a node in another process")
                                ? REFUSED
                                : 1);
            }
        }
    }
}
