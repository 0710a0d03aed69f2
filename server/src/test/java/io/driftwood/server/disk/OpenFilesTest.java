package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** S6, S10. A file that stays open for good is given up once it is known to be gone, and only then. */
class OpenFilesTest {
    private Path data;
    private OpenFiles files;

    @BeforeEach
    void open(@TempDir Path parent) throws Exception {
        data = Files.createDirectory(parent.resolve("data"));
        files = new OpenFiles(data, false, true, 2);
        files.write("file", 0, ByteBuffer.wrap(new byte[] {1}), true);
    }

    @AfterEach
    void close() throws Exception {
        files.close();
    }

    @Test
    void oneThatIsDeletedIsMadeAgain() throws Exception {
        Files.delete(data.resolve("file"));
        assertALaterWriteLandsIn(data);
    }

    @Test
    void oneThatCannotBeLookedUpIsStillWritten() throws Exception {
        assertALaterWriteLandsIn(Files.move(data, data.resolveSibling("hidden")));
    }

    private void assertALaterWriteLandsIn(Path directory) throws Exception {
        Thread.sleep(600); // It looks twice a second.
        files.write("file", 0, ByteBuffer.wrap(new byte[] {2}), true);
        assertArrayEquals(new byte[] {2}, Files.readAllBytes(directory.resolve("file")));
    }
}
