package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.platform.Grouping;
import io.driftwood.platform.Link;
import io.driftwood.testing.Timed;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.MessageType;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Relays that stop, and links that are cut, under load (N4 to N6). Torture cuts the links between nodes. */
@Timed
class RoutingTest extends ClusterCase {
    /** Addresses that the program's frames don't reach. */
    private final Set<String> cut = ConcurrentHashMap.newKeySet();
    /** Those that it has given a request to pass on. */
    private final Set<String> relays = ConcurrentHashMap.newKeySet();

    @Test
    void aRelayThatIsPausedAndThenKilledMakesNoCallWaitOverOneSecond() throws InterruptedException {
        LocalCluster cluster = start(plan(6).jvmOptions("-Ddriftwood.grouping=always"));
        AckedObjects ledger =
                closing(new AckedObjects(connect(Grouping.ALWAYS))).start();

        int paused = stopARelay(ledger, cluster::pause, Duration.ofSeconds(10));
        cluster.resume(paused);
        cluster.awaitSettled(PATIENCE);
        int killed = stopARelay(ledger, cluster::kill, Duration.ofSeconds(2));
        cluster.start(killed);
        ledger.verify(connect());
    }

    private int stopARelay(AckedObjects ledger, Consumer<Integer> fault, Duration lasting) throws InterruptedException {
        relays.clear();
        await("a relay to be used", () -> !relays.isEmpty());
        int number = 1;
        while (!relays.contains(cluster().address(number))) number++;
        ledger.takeLongestWait();
        fault.accept(number);
        Thread.sleep(lasting);
        ledger.awaitProgress();
        Duration longest = ledger.takeLongestWait();
        System.out.println("With relay " + number + " stopped, the longest wait was " + longest.toMillis() + " ms");
        assertTrue(longest.toMillis() <= 1000, "a call waited " + longest.toMillis() + " ms");
        return number;
    }

    @Test
    void aProgramThatReachesOneNodeUsesEveryShardAndHoldsUpNoCycle() {
        LocalCluster cluster = start(plan(3));
        AckedObjects ledger =
                closing(new AckedObjects(connect(Grouping.MEASURED))).start();
        int coordinator = cluster.status().coordinator();
        for (int node : new int[] {coordinator, coordinator % 3 + 1}) cut.add(cluster.address(cluster.numberOf(node)));

        String link = "The link between program 1 and node " + coordinator + " is down";
        cluster.await(
                "name the link",
                PATIENCE,
                status -> status.problems().toString().contains(link));
        ledger.awaitProgress();
        long cycles = cluster.status().fullCycles();
        await("two full cycles", () -> {
            cluster.operator().collect();
            return cluster.status().fullCycles() >= cycles + 2;
        });

        cut.clear();
        cluster.await(
                "forget the link",
                PATIENCE,
                status -> !status.problems().toString().contains("The link"));
        ledger.verify(connect());
    }

    private Driftwood connect(Grouping grouping) {
        EventLoop loop = closing(EventLoop.forClient("routed", Link.Role.PROGRAM, Credentials.NONE));
        var network = new TappedNetwork(loop, grouping, this::passes);
        var embedded = Driftwood.embed(Options.seeds(cluster().seeds()), loop, network, loop::wake);
        loop.start(() -> network.around(embedded.actor()));
        Driftwood heap = embedded.connected().join();
        closing(() -> heap.closeAsync().join());
        return heap;
    }

    private boolean passes(String address, MessageType type, int length) {
        // A ping is shorter than this, and a write of a line is longer.
        if (type == MessageType.RELAY && length > 200) relays.add(address);
        return !cut.contains(address);
    }
}
