import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Writes and reads new entries, with the default deadline and no retries. It answers each line of its input with its counts. */
public class Writers {
    record Entry(long value) {}

    static final Map<Long, Entry> confirmed = new ConcurrentHashMap<>();
    static final AtomicLong keys = new AtomicLong();
    static final AtomicLong failed = new AtomicLong();
    static final AtomicLong wrong = new AtomicLong();
    static final AtomicLong slowestMs = new AtomicLong();

    public static void main(String[] arguments) {
        Options options = Options.seeds(arguments[0]).credentials(Path.of(arguments[1]));
        try (Driftwood heap = Driftwood.connect(options)) {
            Schema schema = Schema.declare(heap, Entry.class);
            HeapMap<Long, Entry> entries = open(schema);
            for (int i = 0; i < 8; i++) Thread.ofPlatform().daemon().start(() -> write(schema, entries));
            for (var in = new Scanner(System.in); in.hasNextLine(); ) {
                if (in.nextLine().equals("audit")) audit(options);
                System.out.printf("%d %s %s %d%n", confirmed.size(), failed, wrong, slowestMs.get());
            }
        }
    }

    static HeapMap<Long, Entry> open(Schema schema) {
        return HeapMap.open(schema, "entries", Long.class, Entry.class);
    }

    static void write(Schema schema, HeapMap<Long, Entry> entries) {
        while (true) {
            long key = keys.incrementAndGet();
            long beganNs = System.nanoTime();
            var entry = new Entry(ThreadLocalRandom.current().nextLong());
            try (TypedScope scope = schema.scope()) {
                entries.put(scope, key, entry);
                confirmed.put(key, entry);
                if (!entry.equals(entries.get(scope, key))) wrong.incrementAndGet();
            } catch (RuntimeException e) {
                (e instanceof DriftwoodException ? failed : wrong).incrementAndGet();
                System.err.println(Instant.now() + " " + e);
            }
            slowestMs.accumulateAndGet((System.nanoTime() - beganNs) / 1_000_000, Math::max);
            LockSupport.parkNanos(20_000_000);
        }
    }

    /** As a new program, which has nothing cached. */
    static void audit(Options options) {
        Map<Long, Entry> expected = Map.copyOf(confirmed);
        try (Driftwood heap = Driftwood.connect(options)) {
            Schema schema = Schema.declare(heap, Entry.class);
            HeapMap<Long, Entry> entries = open(schema);
            expected.entrySet().parallelStream().forEach(each -> {
                try (TypedScope scope = schema.scope()) {
                    if (!each.getValue().equals(entries.get(scope, each.getKey()))) wrong.incrementAndGet();
                }
            });
        }
    }
}
