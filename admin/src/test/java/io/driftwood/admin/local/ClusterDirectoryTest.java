package io.driftwood.admin.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.CommandException;
import io.driftwood.testing.Syncs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterDirectoryTest {
    @Test
    void aPowerCutTakesBackNeitherAClustersNameNorThatItWasFounded(@TempDir Path top) throws IOException {
        var home = new ClusterDirectory(top.resolve("cluster"));
        List<Path> synced = Syncs.during(() -> home.prepare(List.of("127.0.0.1:7400")));
        for (String name : List.of("", "cluster/seeds.draft", "cluster/founding.draft", "cluster/name.draft"))
            assertTrue(synced.contains(top.resolve(name)), name + " is not among " + synced);
        assertEquals(home.path(), synced.getLast());
        assertEquals(List.of(home.path()), Syncs.during(home::founded));
    }

    @Test
    void aStartOnOtherPortsIsToldTheRightOnesAndWhichDirectoryToWipe(@TempDir Path top) throws IOException {
        var home = new ClusterDirectory(top);
        home.prepare(List.of("127.0.0.1:7400"));
        String message = assertThrows(CommandException.class, () -> home.checkUsable(List.of("127.0.0.1:7500"), 1))
                .toString();
        assertTrue(message.contains("seeds are 127.0.0.1:7400") && message.contains("--wipe --dir " + top), message);
    }
}
