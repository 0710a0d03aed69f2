import io.driftwood.client.*;
import java.util.*;
import java.util.function.Consumer;

/**
 * Adds within bounds, and reads of one field. Each vessel has three longs, which different transactions use at once.
 * A booking also notes its slots in a purse, whose versions show whether it committed. Fuel is moved by adds alone.
 */
final class Bookings {
    static final int VESSELS = 3, PURSES = 24;
    static final int BOOKED = 0, FUEL = 1, LICENCE = 2, MOST_FUEL = 12, MOST_BOOKED = 24;
    private static final List<String> NAMES = List.of("booked", "fuel");

    static void start(int threads, int restMs) {
        Program.start(threads, restMs, (world, scope) -> {
            int a = Program.dice(VESSELS), b = Program.dice(VESSELS), kind = Program.dice(100);
            if (kind < 50) book(world, scope, a, b);
            else if (kind < 85) moveFuel(world, scope, a, (a + 1 + Program.dice(VESSELS - 1)) % VESSELS);
            else if (kind < 92) read(world, scope, a, Program.dice(2));
            else if (kind < 97) relicense(world, scope, a, b);
            else if (kind < 99) readAll(world, scope);
            else Registers.migrate(scope, world.vessels.getLast(), world.somewhere());
        });
    }

    /** A licence is a version, from which the capacity follows. So a stale capacity is a stale version. */
    private static long capacity(World world, Transaction tx, Call c, int vessel) {
        long licence = tx.getLong(world.vessels.get(vessel), LICENCE);
        c.reads("licence" + vessel, licence);
        return MOST_BOOKED - 9 + licence % 10;
    }

    /** Books slots on one vessel, gives some back on another, or both. */
    private static void book(World world, Scope scope, int to, int from) {
        int number = Program.dice(PURSES), slots = 1 + Program.dice(5);
        boolean takes = to != from || Program.dice(2) == 0, givesBack = to != from || !takes;
        Call c = new Call("booking", "book");
        transact(scope, c, tx -> {
            View purse = tx.read(world.purses.get(number));
            List<List<Object>> adds = new ArrayList<>();
            c.with("adds", adds).reads("purse" + number, purse.getLong(VESSELS)).writes("purse" + number);
            tx.setLong(purse.ref(), VESSELS, c.id);
            if (takes) {
                add(world, tx, adds, to, BOOKED, slots, 0, capacity(world, tx, c, to));
                tx.setLong(purse.ref(), to, purse.getLong(to) + slots);
            }
            if (givesBack) {
                add(world, tx, adds, from, BOOKED, -slots, 0, Long.MAX_VALUE);
                tx.setLong(purse.ref(), from, purse.getLong(from) - slots);
            }
        });
    }

    private static void moveFuel(World world, Scope scope, int from, int to) {
        int amount = 1 + Program.dice(5);
        Call c = new Call("booking", "fuel");
        transact(scope, c, tx -> {
            List<List<Object>> adds = new ArrayList<>();
            c.with("adds", adds);
            add(world, tx, adds, from, FUEL, -amount, -MOST_FUEL, MOST_FUEL);
            add(world, tx, adds, to, FUEL, amount, -MOST_FUEL, MOST_FUEL);
        });
    }

    private static void add(World world, Transaction tx, List<List<Object>> adds, int vessel, int field, long delta, long least, long most) {
        adds.add(List.of(NAMES.get(field) + vessel, delta, least, most));
        tx.add(world.vessels.get(vessel), field, delta, least, most);
    }

    /** Reads two licences and writes one, so write skew shows. */
    private static void relicense(World world, Scope scope, int vessel, int other) {
        Call c = new Call("booking", "relicense");
        transact(scope, c, tx -> {
            capacity(world, tx, c, other);
            capacity(world, tx, c, vessel);
            tx.setLong(world.vessels.get(vessel), LICENCE, c.writes("licence" + vessel).id);
        });
    }

    /** One that is out of bounds is recorded as done, and as having only read. */
    private static void transact(Scope scope, Call c, Consumer<Transaction> body) {
        c.writing().allowing(OutOfBoundsException.class).run(() -> {
            try {
                return scope.transact(tx -> {
                    c.attempt();
                    body.accept(tx);
                    return c.sending();
                });
            } catch (OutOfBoundsException _) {
                return c.wroteNothing().with("out_of_bounds", true);
            }
        });
    }

    private static void read(World world, Scope scope, int vessel, int field) {
        Call c = new Call("booking", "read");
        c.run(() -> scope.getLong(world.vessels.get(vessel), field), sum -> c.with("sums", Map.of(NAMES.get(field) + vessel, sum)));
    }

    /** Of one instant: what the vessels say, and what the purses do. */
    static void readAll(World world, Scope scope) {
        boolean byField = Program.dice(2) == 0;
        Call c = new Call("booking", "sum");
        c.run(() -> scope.transact(tx -> {
            c.attempt();
            Map<String, Long> sums = new TreeMap<>(), paid = new TreeMap<>();
            var purses = world.purses.stream().map(purse -> tx.readAsync(purse, ReadPath.NONE)).toList();
            for (int v = 0; v < VESSELS; v++) {
                Ref vessel = world.vessels.get(v);
                for (int field : List.of(BOOKED, FUEL)) sums.put(NAMES.get(field) + v, byField ? tx.getLong(vessel, field) : tx.read(vessel).getLong(field));
            }
            for (int p = 0; p < PURSES; p++) {
                View purse = tx.await(purses.get(p));
                c.reads("purse" + p, purse.getLong(VESSELS));
                for (int v = 0; v < VESSELS; v++) paid.merge(NAMES.get(BOOKED) + v, purse.getLong(v), Long::sum);
            }
            return c.with("sums", sums).with("paid", paid);
        }));
    }
}
