package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.typed.Schema;
import io.driftwood.wire.AdminCommand;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What guards the numbers of types after a loss does not hold programs up. */
@Timeout(180)
class DeclaringAfterALossTest extends LostRootsCase {
    record Barge(long id) {}

    record Crane(long id) {}

    record Ferry(long id) {}

    record Lorry(long id) {}

    record Quay(long id) {}

    record Tanker(long id) {}

    record Tug(long id) {}

    record Wagon(long id) {}

    /** Each question takes 2 s, since nodes are down. */
    @Test
    void thoseThatRaceAskTheNodesOnlyOnceEach() {
        lose(() -> {});
        Driftwood later = cluster.connect();
        long beganNs = System.nanoTime();
        Stream.of(Barge.class, Crane.class, Ferry.class, Lorry.class, Quay.class, Tanker.class, Tug.class, Wagon.class)
                .map(type -> CompletableFuture.runAsync(() -> Schema.declare(later, type), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        long tookMs = (System.nanoTime() - beganNs) / 1_000_000;
        assertTrue(tookMs < 14_000, "eight declarations took " + tookMs + " ms");
    }

    /** On the client's loop, a schema that had to read the registry again would refuse. */
    @Test
    void aLaterRejoinNeedsNoRootsShard() {
        lose(() -> {});
        forceAll();
        Driftwood later = cluster.connect();
        Schema schema = Schema.declare(later, Barge.class);
        cluster.expire(later);
        await(() -> later.rejoins() > 0);
        later.after(Duration.ofMillis(200))
                .thenRun(() -> schema.encode(new Barge(1)))
                .join();
    }

    /** So a program that comes from another past of the same epoch does read the registry again. No survivor restarts here. */
    @Test
    void butAForcedDirectoryHasAnotherMark() {
        int mark = running.restartMark();
        int[] members = cluster.status().directory().nodes();
        for (int i = 0; i <= members.length / 2; i++) cluster.node(members[i]).kill();
        try (Operator operator = Operator.connect(cluster.options())) {
            await(() -> force(operator, 0));
            await(() -> isEvicted(operator) || running.rejoins() > 0);
        }
        await(() -> running.rejoins() > 0);
        assertTrue(running.restartMark() != mark);
    }

    private boolean isEvicted(Operator operator) {
        try {
            operator.ask(AdminCommand.EVICT, "" + running.programId());
            return true;
        } catch (DriftwoodException notYet) {
            return false;
        }
    }
}
