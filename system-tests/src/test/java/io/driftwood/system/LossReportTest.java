package io.driftwood.system;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Refs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the commands tell an operator who has lost every copy of a shard. */
@Timeout(600)
class LossReportTest {
    @Test
    void salvageGetAndWhyEachSayThatAnObjectIsLost(@TempDir Path directory) {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster =
                LocalCluster.start(PortRange.planOnOwnPorts(directory.resolve(".driftwood/cluster"), 6))) {
            cluster.awaitSettled(Duration.ofMinutes(2));
            ClusterStatus.Group doomed;
            String lost;
            String holder;
            try (Driftwood heap = Driftwood.connect(cluster.options());
                    Scope scope = heap.scope()) {
                doomed = apartFrom(heap.rootShard(), cluster.status());
                Ref object = scope.allocate(Place.onShard(doomed.id()), Draft.of());
                Ref order = scope.allocate(
                        Place.onShard(heap.rootShard()), Draft.of().refs(object));
                scope.setRoot("order", order);
                scope.setRoot("direct", object);
                lost = Refs.format(object.id());
                holder = Refs.format(order.id());
            }
            String seeds = seedsOf(cluster) + " --cluster second";
            driftwood.succeeds(
                    killAndPlanSalvage(driftwood, cluster, doomed),
                    "no copy left, and are now empty",
                    lost,
                    "the named root \"direct\"",
                    "reference 0 of " + holder,
                    "No map or list with a name is damaged.");
            driftwood.fails("get direct" + seeds, "The object is lost");
            driftwood.succeeds("get order" + seeds, lost);
            driftwood.succeeds("why " + lost + seeds, "The object is lost", "is still reached from the named root");
        }
    }

    private static String seedsOf(LocalCluster cluster) {
        return " --seeds "
                + join(IntStream.rangeClosed(1, 6).mapToObj(cluster::address).toArray());
    }

    /** Returns the command that accepts the loss. */
    static String killAndPlanSalvage(Commands driftwood, LocalCluster cluster, ClusterStatus.Group doomed) {
        int[] numbers = IntStream.of(doomed.nodes()).map(cluster::numberOf).toArray();
        IntStream.of(numbers).forEach(cluster::kill);
        String salvage = "salvage --cluster second" + seedsOf(cluster) + " --without "
                + join(IntStream.of(doomed.nodes()).boxed().toArray());
        Matcher accept = Pattern.compile("--force --accept-loss [0-9,]*[0-9]").matcher(driftwood.succeeds(salvage));
        assertTrue(accept.find());
        return salvage + " " + accept.group();
    }

    /** Its birthplace goes back to when its slot had a channel, which can't make way (T7). */
    @Test
    void aMigrantWhoseIdCannotBeRelinkedIsPutUnderARoot(@TempDir Path directory) {
        var driftwood = new Commands(directory);
        try (LocalCluster cluster =
                LocalCluster.start(PortRange.planOnOwnPorts(directory.resolve(".driftwood/cluster"), 6))) {
            cluster.awaitSettled(Duration.ofMinutes(2));
            ClusterStatus.Group birthplace;
            int[] numbers;
            long id;
            try (Driftwood heap = Driftwood.connect(cluster.options().deadline(Duration.ofSeconds(30)));
                    Scope scope = heap.scope()) {
                birthplace = apartFrom(heap.rootShard(), cluster.status());
                numbers =
                        IntStream.of(birthplace.nodes()).map(cluster::numberOf).toArray();
                Place there = Place.onShard(birthplace.id());
                long channel;
                try (Scope brief = heap.scope()) {
                    channel = brief.openChannel(there, 1).id();
                    cluster.await(
                            "replicate",
                            Duration.ofMinutes(2),
                            status -> status.shards().get(birthplace.id() - 1).members().stream()
                                    .allMatch(member -> member.stats().objects() > 0));
                    cluster.stop(numbers[0]);
                }
                while (scope.exists(channel)) heap.operator().collect();
                Ref object = scope.allocate(there, Draft.of().longs(271828));
                assertEquals(Refs.slot(channel), Refs.slot(object.id()));
                scope.migrate(object, Place.onShard(heap.rootShard()));
                scope.setRoot("moved", object);
                id = object.id();
            }
            cluster.kill(numbers[1]);
            cluster.kill(numbers[2]);
            cluster.start(numbers[0]);
            String seeds = " --seeds " + cluster.address(numbers[0]);
            String salvage = "salvage --cluster second --force --accept-loss 0,1,2,3,4,5,6 --without "
                    + birthplace.nodes()[1] + "," + birthplace.nodes()[2] + seeds;
            driftwood.eventuallySucceeds(salvage, "their ids were lost");
            Matcher root =
                    Pattern.compile("salvaged/" + Refs.format(id) + "/\\S+").matcher(driftwood.succeeds(salvage));
            assertTrue(root.find());
            driftwood.succeeds("release-held --force" + seeds);
            driftwood.fails("get moved" + seeds, "The object is lost");
            driftwood.succeeds("get " + root.group() + seeds, "271828");
        }
    }

    /** Nodes fall into trios only if they arrive together. Otherwise the two may share one, which leaves the first its majority. */
    static ClusterStatus.Group apartFrom(int shard, ClusterStatus status) {
        List<Integer> nodes =
                IntStream.of(status.shards().get(shard - 1).nodes()).boxed().toList();
        return Collections.min(
                status.shards(),
                Comparator.comparingLong(other ->
                        IntStream.of(other.nodes()).filter(nodes::contains).count()));
    }

    private static String join(Object[] words) {
        return Arrays.stream(words).map(String::valueOf).collect(Collectors.joining(","));
    }
}
