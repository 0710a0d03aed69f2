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
        var map = new ClusterMap(1, 1, nodes, new int[] {1, 2, 3}, List.of(), 0);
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
