import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;

/** Declares the types that optimiser.py uses, and makes some voyages and orders. */
public class Fleet {
    enum Status {
        OPEN,
        BOOKED
    }

    record Voyage(String port, LocalDate arrives, long pricePerSlot, long capacity, long booked, boolean cancelled) {}

    @Immutable
    record Order(String port, LocalDate due, int slots, Status status, Handle<Voyage> voyage) {
        static final Index<Order, Status> BY_STATUS = Index.of("status", Status.class, Order::status);
    }

    record Booking(String order, Handle<Voyage> voyage) {}

    public static void main(String[] seeds) {
        try (Driftwood heap = Driftwood.connect(seeds)) {
            Schema schema = Schema.declare(heap, Order.class, Booking.class);
            var voyages = HeapMap.open(schema, "fleet/voyages", String.class, Voyage.class);
            var orders = HeapMap.open(schema, "fleet/orders", String.class, Order.class, Order.BY_STATUS);
            var random = new Random(1);
            List<String> ports = List.of("Hull", "Kiel", "Oslo");
            LocalDate monday = LocalDate.of(2027, 3, 1);
            try (TypedScope scope = schema.scope()) {
                scope.raw().replaceRoot("fleet/bookings", scope.raw().openChannel(Place.anywhere(), 1000));
                for (int i = 0; i < 12; i++) {
                    long price = 80 + random.nextInt(60);
                    voyages.put(scope, "V" + i, new Voyage(ports.get(i % 3), monday.plusDays(i), price, 60, 0, i == 4));
                }
                for (int i = 0; i < 200; i++) {
                    LocalDate due = monday.plusDays(3 + random.nextInt(10));
                    orders.put(scope, "LF-" + i, new Order(ports.get(i % 3), due, 1 + random.nextInt(5), Status.OPEN, null));
                }
            }
            System.out.println("Made 12 voyages and 200 orders.");
        }
    }
}
