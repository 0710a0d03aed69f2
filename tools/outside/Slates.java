import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.util.*;

/**
 * Transactions that peek at what they would read, and expect it. Each peek is a read by itself. A commit counts as having read all that it
 * expected, and a failed expectation as a compare-and-set that missed. A slate has its version three times: as a long, in a note, and as bytes.
 */
final class Slates {
    private static final int VERSION = 0, BALANCE = 1;

    static void start(int threads, int restMs) {
        var maps = Bulk.NAMES.stream().map(name -> Program.insist(() -> new Call("keys", "open").with("many", true).writing()
                .run(() -> Map.entry(name, open(name))))).toList();
        Program.start(threads, restMs, (world, scope) -> {
            int a = Program.dice(World.SLATES), b = (a + 1 + Program.dice(World.SLATES - 1)) % World.SLATES, kind = Program.dice(100);
            var map = Program.anyOf(maps);
            if (kind < 55) transfer(world, scope, a, b);
            else if (kind < 65) estimate(world, scope, Program.dice(Bookings.VESSELS));
            else if (kind < 85) replace(map.getKey(), map.getValue(), Program.schema.in(scope));
            else if (kind < 93) toggle(map.getValue(), Program.schema.in(scope));
            else if (kind < 99) Ledger.readAll(scope, "slate", "slate", world.slates);
            else Registers.migrate(scope, world.slates.getLast(), world.somewhere());
        });
    }

    private static HeapMap<Long, Bulk.Item> open(String name) {
        return name.equals("hashed") ? HeapMap.open(Program.schema, name, Long.class, Bulk.Item.class) : HeapSortedMap.open(Program.schema, name, Long.class, Bulk.Item.class);
    }

    /** It writes both slates, one, or neither. */
    private static void transfer(World world, Scope scope, int a, int b) {
        int written = Program.dice(3);
        Call c = new Call("slate", "transfer");
        Map<Long, Map<String, Long>> expected = new HashMap<>();
        transact(c, expected, () -> scope.transact(tx -> {
            c.attempt();
            View from = depend(world, tx, c, a, expected), to = depend(world, tx, c, b, expected);
            if (written > 0) write(tx, c, a, from, written == 2 ? -3 : 0);
            if (written > 1) write(tx, c, b, to, 3);
            return written > 0 ? c.sending() : c;
        }));
    }

    /** By an expectation of one of the three, or now and then by an ordinary read. */
    private static View depend(World world, Transaction tx, Call c, int number, Map<Long, Map<String, Long>> expected) {
        Ref slate = world.slates.get(number);
        String key = "slate" + number;
        int way = Program.dice(4);
        Call peek = new Call("slate", "peek").with("many", true).with("for", "D78");
        View seen = way == 0 ? tx.read(slate) : tx.peek().read(slate);
        long version = seen.getLong(VERSION);
        c.reads(key, version);
        if (way == 0) return seen;
        peek.reads(key, version).log("done");
        expected.put(slate.id(), Map.of(key, version));
        if (way == 1) tx.expectLong(slate, VERSION, version);
        else if (way == 2) tx.expectRef(slate, 0, seen.getRef(0));
        else tx.expectBytes(slate, 0, seen.getBytes(0));
        return seen;
    }

    private static void write(Transaction tx, Call c, int number, View slate, long amount) {
        c.writes("slate" + number);
        tx.setLong(slate.ref(), VERSION, c.id);
        tx.setLong(slate.ref(), BALANCE, slate.getLong(BALANCE) + amount);
        tx.setRef(slate.ref(), 0, tx.create(Draft.of().longs(c.id).immutable()));
        tx.setBytes(slate.ref(), 0, Long.toString(c.id).getBytes());
    }

    /** It may lack adds, but those that it has keep their bounds, and a field that is only set is as in any read. */
    private static void estimate(World world, Scope scope, int vessel) {
        Call c = new Call("booking", "estimate").with("for", "D84");
        c.run(() -> Program.heap.await(scope.async().estimate(world.vessels.get(vessel), ReadPath.NONE)), seen -> {
            c.reads("licence" + vessel, seen.getLong(Bookings.LICENCE));
            long booked = seen.getLong(Bookings.BOOKED), fuel = seen.getLong(Bookings.FUEL);
            Call.require(booked >= 0 && booked <= Bookings.MOST_BOOKED && Math.abs(fuel) <= Bookings.MOST_FUEL, "D84", "an estimate has " + booked + " slots and " + fuel + " fuel");
        });
    }

    /** One of {@link Bulk}'s registers, whose map may have an index. */
    private static void replace(String name, HeapMap<Long, Bulk.Item> map, TypedScope scope) {
        long key = Program.anyOf(Bulk.every(0));
        Call c = new Call("keys", "replace");
        Map<Long, Map<String, Long>> expected = new HashMap<>();
        transact(c, expected, () -> scope.transact(tx -> {
            c.attempt();
            Call peek = new Call("keys", "peek").with("many", true).with("for", "D78");
            Handle<Bulk.Item> seen = map.handle(tx.peek(), key);
            long version = tx.peek().get(seen).version();
            peek.reads(name + key, version).log("done");
            expected.put(0L, Map.of(name + key, version));
            map.expect(tx, key, seen);
            map.put(tx, key, new Bulk.Item(key, c.id));
            return c.reads(name + key, version).writes(name + key).sending();
        }));
    }

    /** As {@link Bulk}'s, but it expects the keys to be absent. */
    private static void toggle(HeapMap<Long, Bulk.Item> map, TypedScope scope) {
        long key = Program.anyOf(Bulk.every(1));
        Call c = new Call("keys", "toggle").with("for", "D79").writing().allowing(ExpectationException.class);
        c.run(() -> scope.transact(tx -> {
            c.attempt();
            if (!map.getAll(tx.peek(), Bulk.every(1)).isEmpty()) return false;
            Bulk.every(1).forEach(each -> map.expect(tx, each, null));
            map.put(tx, key, new Bulk.Item(key, c.id));
            return true;
        }));
    }

    /** @param expected the key and version that are expected of each object, or under 0 of a map */
    private static void transact(Call c, Map<Long, Map<String, Long>> expected, Runnable transaction) {
        c.with("for", "D79").allowing(ExpectationException.class).run(() -> {
            try {
                transaction.run();
            } catch (ExpectationException changed) {
                var missed = expected.getOrDefault(changed.objectId(), expected.get(0L));
                Call.require(missed != null, "D79", "nothing was expected of the object that was named: " + changed);
                c.with("missed", missed).matched(false);
            }
            return c;
        });
    }
}
