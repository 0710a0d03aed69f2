package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LingerOptionTest {
    private static final Duration LINGER = Duration.ofMillis(10);
    private static final int CALLS = 64;
    private static final int TURNS = 50;

    @Test
    void itIsFromNothingToTenMilliseconds() {
        Options options = Options.seeds("a:1").linger(Duration.ZERO).linger(LINGER);
        assertThrows(BadArgumentException.class, () -> options.linger(Duration.ofNanos(-1)));
        assertThrows(BadArgumentException.class, () -> options.linger(LINGER.plusNanos(1)));
    }

    /** The nodes are paused to keep the calls in flight. A slow machine only makes the turns longer. */
    @Test
    void aBusyClientSpacesItsTurnsAndEachCallStillRunsOnce() {
        try (EmbeddedCluster cluster = EmbeddedCluster.start();
                Driftwood heap =
                        Driftwood.connect(cluster.options().linger(LINGER).deadline(Duration.ofMinutes(1)));
                Scope scope = heap.scope()) {
            Ref counter = scope.allocate(Draft.of().longs(0));
            cluster.nodes().forEach(EmbeddedNode::pause);
            // From the loop, so that they leave together.
            var adds = heap.await(heap.after(Duration.ofMillis(1))
                    .thenApply(_ -> Stream.generate(() -> scope.async().getAndAdd(counter, 0, 1))
                            .limit(CALLS)
                            .toList()));

            long startNs = System.nanoTime();
            for (int i = 0; i < TURNS; i++) heap.await(heap.after(Duration.ZERO));
            Duration took = Duration.ofNanos(System.nanoTime() - startNs);
            cluster.nodes().forEach(EmbeddedNode::resume);

            assertTrue(took.compareTo(LINGER.multipliedBy(TURNS / 2)) > 0, took::toString);
            assertEquals(
                    LongStream.range(0, CALLS).boxed().toList(),
                    adds.stream().map(CompletableFuture::join).sorted().toList());
        }
    }
}
