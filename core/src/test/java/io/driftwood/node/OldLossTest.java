package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Lineage;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.Storage;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.Writer;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** H5. A map of disk version 4 does not say that a forced recovery lost writes, and programs guard against that only if it does. */
class OldLossTest {
    private final TestCluster cluster = TestCluster.of(4);

    @AfterEach
    void close() {
        cluster.close();
    }

    /** No build can now force a shard and leave no fork, so a node is given the word of one that did. */
    @Test
    void aRecoveryThatKeptNoRecordCountsAsALoss() {
        var forced = new Configuration(1, List.of(), List.of(), "", Lineage.NONE, List.of());
        var commit = new CommitWitness.Commit(cluster.node("n1").map().rootShard(), new LogPosition(9, 2, forced));
        byte[] record =
                new Writer().list(List.of(commit), CommitWitness.Commit::write).toArray();
        cluster.kill("n1");
        cluster.files("n1")
                .putAll(Storage.recordFiles("witnessed", record, new MemoryDisk(cluster.process("n2")).blockBytes()));
        cluster.start("n1");
        cluster.run(3000 * MS);
        for (ServerNode node : cluster.nodes())
            assertEquals(1, node.map().lost().lastEvicted());
    }

    @Test
    void oneThatIsKnownToHaveLostNothingDoesNot() {
        cluster.destroy("n4");
        cluster.kill("n3");
        cluster.start("n3");
        cluster.run(5000 * MS);
        for (int step = 0; step < 3; step++) {
            cluster.command(AdminCommand.RECOVER, "gone n4 force");
            cluster.run(3000 * MS);
        }
        assertTrue(cluster.node("n1").map().shards().stream().anyMatch(shard -> shard.epoch() > 0));
        assertEquals(0, cluster.node("n1").map().lost().lastEvicted());
    }
}
