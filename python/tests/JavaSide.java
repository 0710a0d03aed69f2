import io.driftwood.admin.local.ClusterPlan;
import io.driftwood.admin.local.LocalCluster;
import io.driftwood.admin.local.LocalViewServer;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.ObjectId;
import io.driftwood.client.Place;
import io.driftwood.client.Roots;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Scanner;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The tests' cluster and their Java program. It answers each line of its input with one, and stops the cluster at the end. */
public class JavaSide {
    enum Side { PORT, STARBOARD }

    sealed interface Cargo {}
    record Boxes(int count) implements Cargo {}
    record Bulk(String what, double tonnes) implements Cargo {}

    record Leg(String from, String to, long hours) {}
    record Berth(String port, Side side) {}
    record Vessel(String name, long bookedSlots, int decks, boolean cancelled, List<Leg> legs, Handle<Vessel> sister) {}
    record Call(String port, Handle<Vessel> vessel) {}
    record Route(List<Call> calls) {}
    @HeapName("Fare") record Fare(long slots, int cents) {}
    @HeapName("Fare") record WiderFare(long slots, long cents) {}

    record Hold(Cargo cargo) {}
    record Note(String text) {}
    record Fleet(List<Vessel> vessels) {}
    @HeapName("Gauge") record Gauge(Set<Float> marks) {}

    @Immutable
    record Order(String customer, int slots, List<Leg> legs, List<Handle<Vessel>> vessels) {}

    @Immutable
    record Parcel(long grams, long kilos) {}

    record Times(Instant instant, Instant never, Duration span, LocalDate date, LocalTime time, LocalDateTime local,
            OffsetDateTime offset, ZonedDateTime zoned, ZoneId zone) {}

    record Everything(String text, char grade, long whole, float rough, double real, Long boxed, BigDecimal sum,
            BigInteger vast, UUID id, Side side, Times times, List<Cargo> cargo, Set<BigDecimal> prices, Set<Leg> legs,
            Map<Long, List<Double>> depths, Map<String, Side> sides, Optional<String> note) {}

    record Lane(String from, String to) {}

    @Immutable
    record Job(String order, Side side, List<String> holds, Leg leg, Instant due, Handle<Vessel> vessel) {}

    record Sealed(byte[] seal) {}

    @HeapName("Crate") record Crate(long weight, Leg leg) {}
    @HeapName("Crate") record NewerCrate(long weight, Leg leg, LocalDate packed) {}

    @HeapName("Pallet") @Immutable record Pallet(String port, PalletTag tag) {}
    @HeapName("PalletTag") record PalletTag(String text) {}
    @HeapName("Pallet") @Immutable record NewerPallet(String port, NewerPalletTag tag, long surcharge, Grade grade) {}
    @HeapName("PalletTag") record NewerPalletTag(String text, List<String> marks) {}
    enum Grade { FINE }

    record Account(long balance) {
        static final Field<Account, Long> BALANCE = Field.of(Account::balance);
    }

    @Immutable
    record Transfer(long from, long to, long amount) {}

    static final int ACCOUNTS = 8;
    static final long OPENING_BALANCE = 1000;

    static final Everything EVERYTHING = new Everything("süd\n\0🚢", (char) 0xD800, Long.MIN_VALUE, 0.1f, -0.0, null,
            new BigDecimal("0.10000000000000000000000000000000010"), BigInteger.TEN.pow(5000), new UUID(-1, 1), Side.PORT,
            new Times(Instant.ofEpochSecond(1, 123456789), Instant.MAX, Duration.ofNanos(-3_600_000_000_001L), LocalDate.MIN,
                    LocalTime.MAX, LocalDateTime.of(2027, 1, 9, 8, 30), OffsetDateTime.parse("2027-01-09T08:30+05:45"),
                    ZonedDateTime.parse("2027-10-31T02:30+01:00[Europe/Oslo]"), ZoneId.of("Asia/Tokyo")),
            Arrays.asList(new Boxes(2), null, new Bulk("ore", Double.NaN)),
            Set.of(new BigDecimal("1.0"), new BigDecimal("1.00")), Set.of(new Leg("Hull", "Kiel", 3)),
            Map.of(7L, List.of(Double.NEGATIVE_INFINITY, 1e300)), Map.of("@type", Side.STARBOARD), Optional.empty());

    final LocalCluster cluster;
    final Driftwood heap;
    final Schema schema;
    final HeapMap<String, Everything> everything;
    final HeapMap<Long, Account> accounts;
    final HeapMap<String, Transfer> transfers;
    final AtomicLong transfersByJava = new AtomicLong();
    final AtomicLong wrongTotals = new AtomicLong();
    volatile boolean isBankOpen;
    Thread teller;

    JavaSide(LocalCluster cluster) {
        this.cluster = cluster;
        heap = Driftwood.connect(cluster.options().deadline(Duration.ofSeconds(30)));
        schema = Schema.declare(heap, Everything.class, Order.class, Parcel.class, Note.class, Sealed.class, Crate.class,
                Account.class, Transfer.class, Job.class, Hold.class, Route.class);
        everything = HeapMap.open(schema, "everything", String.class, Everything.class);
        accounts = HeapMap.open(schema, "accounts", Long.class, Account.class);
        transfers = HeapMap.open(schema, "transfers", String.class, Transfer.class);
        try (TypedScope scope = schema.scope()) {
            everything.put(scope, "java", EVERYTHING);
            for (long number = 0; number < ACCOUNTS; number++) accounts.put(scope, number, new Account(OPENING_BALANCE));
        }
    }

    public static void main(String[] arguments) throws InterruptedException {
        Path directory = Path.of(arguments[0]);
        int port = Integer.parseInt(arguments[1]);
        var views = new LocalViewServer(directory);
        try (var cluster = LocalCluster.start(new ClusterPlan(directory, 3).basePort(port).memory(512 << 20))) {
            String viewsAt = views.start(port + 6, "--gap=100ms");
            var side = new JavaSide(cluster);
            System.out.println(cluster.namedSeeds() + " " + viewsAt);
            for (var in = new Scanner(System.in); in.hasNextLine(); ) System.out.println(side.answer(in.nextLine().split(" ")));
            side.heap.close();
        } finally {
            views.stop();
        }
        System.exit(0);
    }

    Object answer(String[] words) throws InterruptedException {
        try (TypedScope scope = schema.scope()) {
            switch (words[0]) {
                case "orders" -> HeapSortedMap.open(schema, words[1], String.class, Order.class,
                        Index.on("port", String.class, "legs[].from|legs[].to"), Index.of("slots", Integer.class, Order::slots)).close();
                case "notes" -> HeapMap.open(schema, words[1], Long.class, Note.class).close();
                case "holds" -> HeapMap.open(schema, words[1], String.class, Hold.class).close();
                case "lanes" -> HeapSortedMap.open(schema, words[1], Lane.class, Note.class).close();
                case "instants" -> HeapSortedMap.open(schema, words[1], Instant.class, Note.class).close();
                case "bands" -> HeapSortedMap.open(schema, words[1], Double.class, Note.class).close();
                case "jobs" -> HeapMap.open(schema, words[1], String.class, Job.class,
                        Index.of("order", String.class, Job::order), Index.of("side", Side.class, Job::side)).close();
                case "berths" -> HeapSortedMap.open(schema, words[1], Berth.class, Cargo.class).close();
                case "by-vessel" -> HeapMap.open(schema, words[1], String.class, Job.class, Index.of("vessel", Handle.class, Job::vessel)).close();
                case "parcels" -> HeapMap.open(schema, words[1], String.class, Parcel.class, Index.derived("kilos", Long.class, Parcel::kilos)).close();
                case "crates" -> HeapMap.open(schema, words[1], String.class, Crate.class).close();
                case "newer-crate" -> {
                    Schema newer = Schema.declare(heap, NewerCrate.class);
                    try (var crates = HeapMap.open(newer, words[1], String.class, NewerCrate.class)) {
                        crates.put(newer.in(scope.raw()), "c", new NewerCrate(1, new Leg("Hull", "Kiel", 3), LocalDate.of(2027, 1, 9)));
                    }
                }
                case "pallets" -> HeapMap.open(Schema.declare(heap, Pallet.class), words[1], String.class, Pallet.class).close();
                case "newer-pallets" -> HeapMap.open(Schema.declare(heap, NewerPallet.class), words[1], String.class, NewerPallet.class,
                        Index.of("port", String.class, NewerPallet::port), Index.of("surcharge", Long.class, NewerPallet::surcharge),
                        Index.of("grade", Grade.class, NewerPallet::grade), Index.derived("derived", Long.class, NewerPallet::surcharge)).close();
                case "unnoted-fare" -> {
                    Schema.declare(heap, Fare.class);
                    Schema wider = Schema.declare(heap, WiderFare.class);
                    try (var fares = HeapMap.open(wider, words[1], String.class, WiderFare.class)) {
                        fares.put(wider.in(scope.raw()), "f", new WiderFare(1, 5_000_000_000L));
                    }
                    dropNotes(scope.raw(), "Fare cents");
                }
                case "unnoted-gauge" -> {
                    HeapMap.open(Schema.declare(heap, Gauge.class), words[1], String.class, Gauge.class).close();
                    dropNotes(scope.raw(), "Gauge marks");
                }
                case "mark" -> {
                    Schema own = Schema.declare(heap, Gauge.class);
                    try (var gauges = HeapMap.open(own, words[1], String.class, Gauge.class)) {
                        gauges.put(own.in(scope.raw()), "g", new Gauge(Set.of(0.1f)));
                    } catch (WrongTypeException e) {
                        return "refused";
                    }
                }
                case "fleets" -> HeapMap.open(Schema.declare(heap, Fleet.class), words[1], String.class, Fleet.class).close();
                case "equals" -> { return EVERYTHING.equals(everything.get(scope, words[1])); }
                case "survives" -> {
                    for (long until = cluster.status().fullCycles() + 4; cluster.status().fullCycles() < until; Thread.sleep(20))
                        cluster.operator().collect();
                    return scope.raw().exists(ObjectId.parse(words[1]));
                }
                case "programs" -> {
                    return cluster.status().programs().stream().filter(each -> each.name().equals(words[1])).map(each -> each.id()).toList();
                }
                case "kill" -> cluster.kill(Integer.parseInt(words[1]));
                case "start" -> cluster.start(Integer.parseInt(words[1]));
                case "pause" -> { for (int node = 1; node <= 3; node++) cluster.pause(node); }
                case "resume" -> { for (int node = 1; node <= 3; node++) cluster.resume(node); }
                case "settle" -> cluster.awaitSettled(Duration.ofMinutes(2));
                case "open-bank" -> {
                    isBankOpen = true;
                    teller = Thread.ofPlatform().daemon().start(this::tell);
                }
                case "close-bank" -> {
                    isBankOpen = false;
                    teller.join();
                    return transfersByJava + " " + wrongTotals;
                }
                default -> throw new IllegalArgumentException(words[0]);
            }
            return "done";
        }
    }

    /** Release 0.2.0 noted no widths. */
    void dropNotes(Scope scope, String component) {
        View types = scope.read(scope.getRoot(Roots.TYPES));
        byte[][] lines = new byte[types.bytesCount()][];
        Arrays.setAll(lines, line -> types.getString(line).replaceAll(";" + component + " [^;]*", "").getBytes(StandardCharsets.UTF_8));
        scope.compareAndSetTypes(types.ref(), scope.allocate(Place.onShard(heap.rootShard()), Draft.of(types.type()).bytes(lines)));
    }

    void tell() {
        var random = ThreadLocalRandom.current();
        while (isBankOpen) {
            var transfer = new Transfer(random.nextInt(ACCOUNTS), random.nextInt(ACCOUNTS), 1 + random.nextInt(50));
            String id = UUID.randomUUID().toString();
            try (TypedScope scope = schema.scope()) {
                scope.update(tx -> {
                    tx.add(accounts.handle(tx, transfer.from), Account.BALANCE, -transfer.amount, 0, Long.MAX_VALUE);
                    tx.add(accounts.handle(tx, transfer.to), Account.BALANCE, transfer.amount);
                    transfers.put(tx, id, transfer);
                });
                transfersByJava.incrementAndGet();
                long total = scope.transact(tx -> accounts.stream(tx).mapToLong(each -> each.value().balance).sum());
                if (total != ACCOUNTS * OPENING_BALANCE) wrongTotals.incrementAndGet();
            } catch (DriftwoodException inAnOutageOrOverdrawn) {
                // The ledger shows whether it happened.
            }
        }
    }
}
