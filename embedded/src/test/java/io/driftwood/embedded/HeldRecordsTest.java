package io.driftwood.embedded;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A program holds two million small records that it has read, in a Java heap of twice their size. */
@WithDriftwood
@Timeout(180)
class HeldRecordsTest {
    private static final int MEGABYTES = 104;
    private static final int POINTS = 5000;
    private static final int TRACKS = 400;

    enum Mode {
        SEA
    }

    record Point(int x, int y) {}

    record Fix(int x, Mode mode) {}

    record Stop(int x, @Nullable Handle<Point> at) {}

    @Immutable
    record Track(List<Point> points, List<Fix> fixes, List<Stop> stops) {}

    @Test
    void thoseWithAnEnumFit(EmbeddedCluster cluster) throws Exception {
        SmallJvm.run(MEGABYTES, Holder.class, cluster.seeds().getFirst(), "fixes");
    }

    @Test
    void thoseOfAClassThatIsGivenToPutAsyncFit(EmbeddedCluster cluster) throws Exception {
        SmallJvm.run(MEGABYTES, Holder.class, cluster.seeds().getFirst(), "points");
    }

    @Test
    void thoseWithAPlaceForAHandleFit(EmbeddedCluster cluster) throws Exception {
        SmallJvm.run(MEGABYTES, Holder.class, cluster.seeds().getFirst(), "stops");
    }

    static final class Holder {
        private Holder() {}

        public static void main(String[] arguments) {
            try (Driftwood heap = Driftwood.connect(Options.seeds(arguments[0])
                    .connectTimeout(Duration.ofMinutes(1))
                    .deadline(Duration.ofMinutes(1)))) {
                Schema schema = Schema.declare(heap, Track.class);
                TypedScope scope = schema.scope();
                Handle<Track> track = scope.allocate(
                        Track.class,
                        new Track(
                                Collections.nCopies(arguments[1].equals("points") ? POINTS : 0, new Point(1, 2)),
                                Collections.nCopies(arguments[1].equals("fixes") ? POINTS : 0, new Fix(1, Mode.SEA)),
                                Collections.nCopies(arguments[1].equals("stops") ? POINTS : 0, new Stop(1, null))));
                List<Track> held =
                        Stream.generate(() -> scope.get(track)).limit(TRACKS).toList();
                HeapMap.create(schema, Integer.class, Track.class)
                        .putAsync(scope, 1, new Track(new ArrayList<>(List.of(new Point(3, 4))), List.of(), List.of()))
                        .join();
                System.out.println(held.size() + " tracks held");
            }
        }
    }
}
