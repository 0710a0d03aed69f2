package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.driftwood.backup.BackupException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class BackupClientTest {
    @Test
    void itTakesNothingOfAClusterThatHasReplacedItsOwn() {
        try (var cluster = new LossyCluster();
                BackupClient client = cluster.backupClient()) {
            connectAndClose(client);
            cluster.loseAllOf(cluster.otherShard);
            var _ = cluster.connect();

            assertThrows(BackupException.class, client::connect);
        }
    }

    private static void connectAndClose(BackupClient client) {
        client.connect();
        client.close();
    }
}
