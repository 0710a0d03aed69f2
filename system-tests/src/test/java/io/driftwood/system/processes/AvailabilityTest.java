package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.OutcomeUnknownException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import io.driftwood.testing.Timed;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What callers see while nodes are out of reach (R6). */
@Timed
class AvailabilityTest extends ClusterCase {
    @Test
    void aTenSecondPauseMakesNoCallWaitOverOneSecond() throws InterruptedException {
        LocalCluster cluster = start(plan(3));
        AckedObjects ledger = closing(new AckedObjects(connect())).start();
        int coordinator = cluster.status().coordinator();
        for (int number : List.of(coordinator % 3 + 1, coordinator)) {
            ledger.takeLongestWait();
            cluster.pause(number);
            Thread.sleep(Duration.ofSeconds(10));
            cluster.resume(number);
            cluster.awaitSettled(PATIENCE);
            ledger.awaitProgress();
            Duration longest = ledger.takeLongestWait();
            System.out.println("With node " + number + " paused, the longest wait was " + longest.toMillis() + " ms");
            assertTrue(longest.toMillis() <= 1000, "a call waited " + longest.toMillis() + " ms");
        }
        ledger.verify(connect());
    }

    @Test
    void anUnreachableShardRefusesInTimeWhileOthersCarryOn() {
        LocalCluster cluster = start(plan(6));
        Driftwood heap = connect();
        AckedObjects ledger = closing(new AckedObjects(heap)).start();
        ClusterStatus status = cluster.status();
        ClusterStatus.Group stuck = status.shards().getFirst();
        List<Integer> paused =
                Arrays.stream(stuck.nodes()).mapToObj(cluster::numberOf).toList();
        List<AckedObjects.Book> bystanders = ledger.books().stream()
                .filter(book -> status.shards().stream()
                        .anyMatch(shard -> shard.id() == book.shard() && sharedNodes(shard, stuck) <= 1))
                .toList();
        assertTrue(!bystanders.isEmpty(), "some shard keeps its majority");
        Scope scope = closing(heap.scope(Duration.ofSeconds(2)));
        Ref counter = scope.allocate(Place.onShard(stuck.id()), Draft.of().longs(0));

        paused.forEach(cluster::pause);
        Duration inTime = Duration.ofSeconds(3);
        List<OutcomeUnknownException> unknown = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            DriftwoodException failure = assertTimeout(
                    inTime, () -> assertThrows(DriftwoodException.class, () -> scope.getAndAdd(counter, 0, 1)));
            if (failure instanceof OutcomeUnknownException sent) unknown.add(sent);
            else assertTrue(failure instanceof RefusedException, failure::toString);
            assertTimeout(inTime, () -> assertThrows(RefusedException.class, () -> scope.getLong(counter, 0)));
            bystanders.forEach(ledger::awaitProgress);
        }

        paused.forEach(cluster::resume);
        long added = unknown.stream().filter(ClusterCase::tookEffect).count();
        ledger.awaitProgress();
        insist(() -> assertEquals(added, scope.getLong(counter, 0)));
        ledger.verify(connect());
    }

    private static long sharedNodes(ClusterStatus.Group one, ClusterStatus.Group other) {
        return Arrays.stream(one.nodes())
                .filter(node -> Arrays.stream(other.nodes()).anyMatch(each -> each == node))
                .count();
    }
}
