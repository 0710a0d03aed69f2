package io.driftwood.directory;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndlessGraceTest {
    @Test
    void aMassSilenceNeverShortensTheGracePeriod() {
        long centuryNs = Duration.ofDays(36_500).toNanos();
        List<NodeEntry> nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new NodeEntry(id, "node-" + id, "host-" + id))
                .toList();
        int[] all = {1, 2, 3};
        var map = new ClusterMap(1, 1, nodes, all, List.of(new ClusterMap.ShardEntry(1, all, true, 0)), 1);
        var nowNs = new AtomicLong();
        for (long graceNs : new long[] {centuryNs / 2, centuryNs, 2 * centuryNs}) {
            var liveness = new NodeLiveness(map, nowNs::get, DirectorySettings.DEFAULT.withGraceNs(graceNs));
            nowNs.addAndGet(Duration.ofMinutes(1).toNanos());
            liveness.detectMassSilence(map);
            assertTrue(liveness.isMassSilence());
            assertTrue(liveness.graceNs() >= graceNs, graceNs + " ns became " + liveness.graceNs());
        }
    }
}
