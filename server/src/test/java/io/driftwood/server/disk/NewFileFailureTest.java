package io.driftwood.server.disk;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.testing.Syncs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class NewFileFailureTest {
    @Test
    void aNameIsMadeAgainAfterAFailureUnlessItWasDurable(@TempDir Path directory) throws IOException {
        var files = new OpenFiles(directory, false, true, 1);
        ByteBuffer bytes = ByteBuffer.wrap(new byte[] {1, 2});
        Executable failing = () -> files.write("log-1", Long.MAX_VALUE, bytes, true);
        assertThrows(IOException.class, failing);
        assertFalse(Files.exists(directory.resolve("log-1")), "another sync of this name would prove nothing");

        files.write("log-1", 0, bytes, true);
        assertThrows(IOException.class, failing);
        assertArrayEquals(bytes.array(), Files.readAllBytes(directory.resolve("log-1")));
        files.close();
    }

    @Test
    void aNewNameIsSyncedBeforeTheKernelCanFailToWriteItUnseen(@TempDir Path directory) throws IOException {
        var files = new OpenFiles(directory, false, false, 1);
        assertTrue(Syncs.during(() -> files.write("log-1", 0, ByteBuffer.allocate(8), false))
                .contains(directory));
        files.close();
    }
}
