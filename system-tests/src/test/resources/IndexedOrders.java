import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A program for an earlier release's client, with each kind of index that 0.1.0 stored as a function. For 0.2.0 it gives the lambdas as paths.
 * Until its input ends, it changes orders and compares searches with scans. It repeats no call.
 */
public final class IndexedOrders {
    @HeapName("Booking")
    record Booking(String port) {}

    @Immutable
    @HeapName("Order")
    record Order(Booking booking, List<Integer> voyages, String customer, int bay, Optional<String> note) {
        Order {
            customer = customer.toLowerCase(Locale.ROOT);
        }
    }

    static final Index<Order, String> BY_PORT =
            onPath("port", "booking.port").orElseGet(() -> Index.of("port", String.class, order -> order.booking().port()));
    static final Index<Order, Integer> BY_VOYAGE = Index.ofEach("voyage", Integer.class, Order::voyages);
    static final Index<Order, String> BY_CUSTOMER = Index.of("customer", String.class, Order::customer);
    static final Index<Order, Integer> BY_BAY = Index.of("bay", Integer.class, Order::bay);
    static final Index<Order, String> BY_NOTE =
            onPath("note", "note").orElseGet(() -> Index.of("note", String.class, order -> order.note().orElse(null)));

    /** Empty if this client has no paths. */
    static Optional<Index<Order, String>> onPath(String name, String path) {
        try {
            var on = Index.class.getMethod("on", String.class, Class.class, String.class);
            return Optional.of((Index<Order, String>) on.invoke(null, name, String.class, path));
        } catch (NoSuchMethodException e) {
            return Optional.empty();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    static void main(String[] arguments) {
        var ended = CompletableFuture.supplyAsync(IO::readln);
        Duration patience = Duration.ofSeconds(90);
        try (Driftwood heap = Driftwood.connect(Options.seeds(arguments[0]).connectTimeout(patience).deadline(patience))) {
            Schema schema = Schema.declare(heap, Order.class);
            var orders = HeapMap.open(schema, arguments[1], Integer.class, Order.class, BY_PORT, BY_VOYAGE, BY_CUSTOMER, BY_BAY, BY_NOTE);
            Random random = new Random(1);
            for (int step = 0; step < 100 || !ended.isDone(); step++) {
                try (TypedScope scope = schema.scope()) {
                    int key = random.nextInt(200);
                    int n = random.nextInt(5);
                    Optional<String> note = n == 0 ? Optional.empty() : Optional.of("N" + n);
                    if (random.nextInt(5) == 0) orders.remove(scope, key);
                    else orders.put(scope, key, new Order(new Booking("P" + n), List.of(n, key % 7), "C" + key % 5, n, note));
                    if (step % 10 > 0) continue;
                    compare(scope, orders, BY_PORT, "P" + n, order -> order.booking().port().equals("P" + n));
                    compare(scope, orders, BY_VOYAGE, n, order -> order.voyages().contains(n));
                    compare(scope, orders, BY_CUSTOMER, "c" + n, order -> order.customer().equals("c" + n));
                    compare(scope, orders, BY_BAY, n, order -> order.bay() == n);
                    compare(scope, orders, BY_NOTE, "N" + n, order -> order.note().equals(Optional.of("N" + n)));
                    if (step == 50) System.out.println("writing");
                }
            }
            System.out.println("every search equalled a scan");
        }
    }

    static <I> void compare(TypedScope scope, HeapMap<Integer, Order> orders, Index<Order, I> index, I key, Predicate<Order> has) {
        var both = scope.transact(tx -> List.of(
                orders.stream(tx).filter(each -> has.test(each.value())).map(HeapEntry::key).sorted().toList(),
                orders.find(tx, index, key).map(HeapEntry::key).sorted().toList()));
        if (!both.get(0).equals(both.get(1))) throw new AssertionError(index + " = " + key + ": " + both);
    }
}
