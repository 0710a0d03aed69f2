package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Driftwood;
import io.driftwood.client.typed.Schema;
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
}
