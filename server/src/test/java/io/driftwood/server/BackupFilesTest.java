package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.backup.Manifest;
import io.driftwood.server.disk.TitledFile;
import io.driftwood.wire.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFilesTest {
    @Test
    void onlyABackupOfProtocol9HasTheTitleThatItsReleaseAccepts(@TempDir Path folder) throws IOException {
        for (int protocol : List.of(9, 10)) {
            var files = new BackupFiles(folder.resolve("of-" + protocol));
            files.create();
            files.finish(new Manifest("freight", ClusterMap.EMPTY.withProtocol(protocol), List.of()));
            String title =
                    TitledFile.read(files.directory().resolve("manifest")).title();
            assertEquals(protocol == 9, title.equals("A backup in Driftwood's format 8"), title);
            assertEquals(protocol, files.read().manifest().map().protocol());
        }
    }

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
