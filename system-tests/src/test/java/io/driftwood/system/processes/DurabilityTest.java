package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Driftwood;
import io.driftwood.client.RefusedException;
import io.driftwood.client.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Acknowledged writes survive what can happen to processes and their disks (R1, R3, R4). */
class DurabilityTest extends ClusterCase {
    @Test
    void eachNodeIsKilledInTurn() {
        LocalCluster cluster = start(plan(3));
        AckedObjects ledger = closing(new AckedObjects(connect())).start();
        for (int number = 1; number <= 3; number++) {
            cluster.kill(number);
            ledger.awaitProgress();
            cluster.start(number);
            cluster.awaitSettled(PATIENCE);
        }
        ledger.verify(connect());
        awaitMembersAgree();
    }

    @Test
    void eachNodeInTurnReturnsWithAnEmptyDisk() {
        LocalCluster cluster = start(plan(3));
        AckedObjects ledger = closing(new AckedObjects(connect())).start();
        for (int number = 1; number <= 3; number++) {
            cluster.kill(number);
            LocalCluster.delete(cluster.data(number));
            cluster.start(number);
            ledger.awaitProgress();
            cluster.awaitSettled(PATIENCE);
        }
        ledger.verify(connect()); // none of the disks that took the first writes is left
        awaitMembersAgree();
    }

    @Test
    void aDiskThatIsOldCorruptOrLostFailsNoCall() throws IOException {
        LocalCluster cluster = start(plan(3));
        AckedObjects ledger =
                closing(new AckedObjects(connect())).failingNoCall().start();
        Path old = directory().resolve("old");
        cluster.stop(1);
        copy(cluster.data(1), old);
        comeBack(ledger, 1);

        cluster.stop(1);
        LocalCluster.delete(cluster.data(1));
        copy(old, cluster.data(1));
        comeBack(ledger, 1);

        cluster.stop(2);
        BadDiskTest.corrupt(cluster.data(2), "log-", BadDiskTest.IN_A_LOGS_FIRST_BATCH);
        comeBack(ledger, 2);

        cluster.stop(3);
        LocalCluster.delete(cluster.data(3));
        comeBack(ledger, 3);
        ledger.verify(connect());
    }

    private void comeBack(AckedObjects ledger, int number) {
        cluster().start(number);
        cluster().awaitSettled(PATIENCE);
        ledger.awaitProgress();
    }

    @Test
    void anOldDiskAndALaggardDoNotOutvoteTheMemberThatHasTheWrites() throws IOException {
        Path memory = Files.createDirectory(directory().resolve("memory"));
        LocalCluster cluster = start(plan(3).nodeOptions("--anchors", memory.toString()));
        Driftwood heap = connect();
        AckedObjects ledger = closing(new AckedObjects(heap)).start();
        Path old = directory().resolve("old");
        cluster.pause(1);
        copy(cluster.data(1), old);
        cluster.resume(1);
        cluster.awaitSettled(PATIENCE);

        cluster.pause(2);
        ledger.awaitProgress(); // on nodes 1 and 3 alone
        ledger.stop();
        cluster.pause(3);
        cluster.kill(1);
        LocalCluster.delete(cluster.data(1));
        copy(old, cluster.data(1));
        LocalCluster.delete(memory); // as a reboot does, or the node would know that its disk is old
        cluster.start(1);
        cluster.resume(2);

        long untilNs = System.nanoTime() + Duration.ofSeconds(10).toNanos();
        while (System.nanoTime() < untilNs) {
            for (AckedObjects.Book book : ledger.books()) assertRightOrRefused(heap, book);
        }
        cluster.resume(3);
        ledger.start().verify(connect());
        awaitMembersAgree();
    }

    private static void assertRightOrRefused(Driftwood heap, AckedObjects.Book book) {
        try (Scope scope = heap.scope(Duration.ofMillis(700))) {
            assertEquals(book.acknowledged().get(), scope.getLong(book.head(), 0));
        } catch (RefusedException expected) {
            // only the paused node knows the answer
        }
    }

    @Test
    void everyNodeIsKilledAtOnce() {
        LocalCluster cluster = start(plan(4));
        AckedObjects ledger = closing(new AckedObjects(connect())).start();
        for (int round = 0; round < 2; round++) {
            cluster.killAll();
            for (int number = 1; number <= 4; number++) cluster.start(number);
            ledger.awaitProgress();
        }
        ledger.verify(connect());
        awaitMembersAgree();
    }

    @Test
    void aNodeThatIsGoneForGoodIsReplaced() {
        LocalCluster cluster = start(plan(4).nodeOptions("--grace", "3s"));
        AckedObjects ledger = closing(new AckedObjects(connect())).start();
        cluster.kill(1);
        cluster.await(
                "replace node 1",
                PATIENCE,
                status -> status.settled()
                        && status.shards().stream()
                                .allMatch(shard -> Arrays.stream(shard.nodes()).noneMatch(node -> node == 1)));
        cluster.kill(2); // fatal to a shard that had members on both, unless the first was truly replaced
        ledger.awaitProgress();
        ledger.verify(connect());
        assertTrue(cluster.status().ready());
    }

    private static void copy(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.toList()) Files.copy(file, to.resolve(file.getFileName()));
        }
    }
}
