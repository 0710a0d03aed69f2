package io.driftwood.embedded;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** To open a map reads all its values only if an index is to be built, as it is once after an upgrade or a loss. */
@WithDriftwood
@Timeout(120)
class LargeIndexedValuesTest {
    private static final Index<Photo, Integer> BY_NUMBER = Index.of("number", Integer.class, Photo::number);

    @Immutable
    record Photo(int number, byte[] pixels) {}

    @Test
    void openHoldsOnlyAFewLargeValuesAtOnce(EmbeddedCluster cluster, Driftwood heap) throws Exception {
        Schema schema = Schema.declare(heap, Photo.class);
        try (var map = HeapMap.open(schema, "photos", Integer.class, Photo.class);
                TypedScope scope = schema.in(heap.scope(Duration.ofMinutes(1)))) {
            for (int i = 0; i < 60; i++) map.put(scope, i, new Photo(i, new byte[500_000]));
            SmallJvm.run(56, Opener.class, cluster.seeds().getFirst());
            assertEquals(
                    List.of(59),
                    map.find(scope, BY_NUMBER, 59).map(HeapEntry::key).toList());
        }
    }

    static final class Opener {
        private Opener() {}

        public static void main(String[] seeds) {
            try (Driftwood heap = Driftwood.connect(
                    Options.seeds(seeds).connectTimeout(Duration.ofMinutes(1)).deadline(Duration.ofMinutes(1)))) {
                HeapMap.open(Schema.declare(heap, Photo.class), "photos", Integer.class, Photo.class, BY_NUMBER)
                        .close();
            }
        }
    }
}
