package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.backup.Manifest;
import io.driftwood.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFilesTest {
    @Test
    void aFolderIsOneBackupsFromItsBeginning(@TempDir Path folder) throws IOException {
        var first = new BackupFiles(folder);
        first.create();
        assertThrows(IllegalArgumentException.class, new BackupFiles(folder)::create);
        first.finish(new Manifest("freight", ClusterMap.EMPTY, List.of()));
        assertThrows(IllegalArgumentException.class, new BackupFiles(folder)::create);
        assertArrayEquals(new String[] {"manifest"}, folder.toFile().list());
    }

    @Test
    void oneThatIsGivenUpLeavesNothing(@TempDir Path folder) throws IOException {
        var files = new BackupFiles(folder);
        files.create();
        files.append(1, new byte[10]);
        files.giveUp();
        assertArrayEquals(new String[0], folder.toFile().list());
    }
}
