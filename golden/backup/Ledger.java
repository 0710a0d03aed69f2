import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The load under which each of these backups was taken. It prints a line when it is ready for that, and runs until it is stopped. */
public class Ledger {
    @HeapName("Name")
    record Name(String text) {}

    public static void main(String[] seeds) throws InterruptedException {
        Driftwood heap = Driftwood.connect(seeds);
        List<Place> places = heap.nodes().stream()
                .flatMap(node -> node.shards().stream())
                .map(Place::onShard)
                .toList();
        Scope scope = heap.scope(Duration.ofSeconds(30));
        Schema schema = Schema.declare(heap, Name.class);
        HeapMap<Long, Name> names = HeapMap.open(schema, "names", Long.class, Name.class);
        try (TypedScope typed = schema.scope()) {
            for (long key = 0; key < 300; key++) names.put(typed, key, new Name("name " + key));
        }
        Ref jobs = scope.openChannel(places.getLast(), 1000);
        scope.setRoot("jobs", jobs);
        for (int i = 0; i < 600; i++) scope.send(jobs, new byte[1]);
        for (int left = 600; left > 0; )
            left -= scope.lease(jobs, 100, Duration.ofHours(1), Duration.ofSeconds(1)).size();

        // Each account points to a copy of its balance, which is made anew on any shard.
        Ref[] accounts = new Ref[60];
        for (int i = 0; i < accounts.length; i++) {
            Ref copy = scope.allocate(anyOf(places), Draft.of().longs(100));
            accounts[i] = scope.allocate(anyOf(places), Draft.of().longs(100).refs(copy));
        }
        scope.setRoot("accounts", scope.allocate(places.getFirst(), Draft.of().refs(accounts)));
        for (int first = 0; first < accounts.length; first += 6) {
            List<Ref> own = List.of(accounts).subList(first, first + 6);
            new Thread(() -> transferForEver(heap, own, places)).start();
        }
        System.out.println("ready");
    }

    private static void transferForEver(Driftwood heap, List<Ref> accounts, List<Place> places) {
        while (true) {
            try (Scope scope = heap.scope(Duration.ofSeconds(30))) {
                scope.transact(tx -> {
                    for (long change : new long[] {-7, 3, 4}) {
                        Ref account = anyOf(accounts);
                        long balance = tx.read(account).getLong(0) + change;
                        tx.setLong(account, 0, balance);
                        tx.setRef(account, 0, tx.create(anyOf(places), Draft.of().longs(balance)));
                    }
                    return true;
                });
                if (ThreadLocalRandom.current().nextInt(4) == 0) scope.migrate(anyOf(accounts), anyOf(places));
            }
        }
    }

    private static <T> T anyOf(List<T> all) {
        return all.get(ThreadLocalRandom.current().nextInt(all.size()));
    }
}
