package io.driftwood.system.processes;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithoutTheDirectoryTest extends ClusterCase {
    /** Longer than the default lease, which nobody can renew meanwhile. */
    private static final Duration OUTAGE = Duration.ofSeconds(35);

    @Test
    void readsAndWritesGoOnWhereAShardHasItsMajority() throws InterruptedException {
        LocalCluster cluster = start(plan(5));
        AckedObjects ledger = closing(new AckedObjects(connect()));
        ClusterStatus status = cluster.await(
                "have a directory of five",
                PATIENCE,
                now -> now.settled() && now.directory().nodes().length == 5);
        ClusterStatus.Group spared = status.shards().getFirst();
        ledger.startOn(spared.id());

        List<Integer> numbers = Arrays.stream(status.directory().nodes())
                .filter(node -> node != spared.nodes()[0] && node != spared.nodes()[1])
                .mapToObj(cluster::numberOf)
                .toList();
        numbers.forEach(cluster::kill);
        cluster.await("miss its coordinator", PATIENCE, now -> now.coordinator() == 0);
        Thread.sleep(OUTAGE);
        ledger.awaitProgress();

        numbers.forEach(cluster::start);
        cluster.awaitSettled(PATIENCE);
        ledger.verify(connect());
    }
}
