import io.driftwood.client.*;
import java.nio.file.*;
import java.util.*;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Large and wide objects. A large one has a version, a tag, and up to 1.5 MB that follow from the tag. The wide one points to
 * 100,000 parts on all shards. Its first fields are registers, whose value is the tag of the part that they point to.
 */
final class Giants {
    static final int LARGE = 4;
    private static final int WIDTH = 100_000, SHIFTED_WIDTH = 190_000, SLOTS = 8, STRIDE = 2000;

    static void start() {
        Program.start(1, 4000, Giants::large);
        Program.start(1, 200, (world, scope) -> swapSlot(world, scope, Program.dice(SLOTS)));
    }

    /** This and the next are for programs that do nothing else. */
    static void startLarge() {
        Program.start(3, 100, Giants::large);
    }

    static void startWide() {
        Program.start(2, 0, (world, scope) -> setSlotInTwoRounds(world, scope, Program.dice(SLOTS)));
    }

    /** Drops the first field of an object of its own, or reverses its fields, again and again. Each has the only reference to a part on another shard, and a slip of the mark would free that. */
    static void rearrange(boolean reverses, Path ready, Path stop) throws Exception {
        World world = Program.insist(Program::world);
        try (Scope scope = Program.heap.scope(java.time.Duration.ofSeconds(20))) {
            Ref table = createWide(scope, SHIFTED_WIDTH, i -> world.shard(i == 1 ? 1 : 2 + i % 3));
            Files.createFile(ready);
            while (!Files.exists(stop)) try (Scope brief = Program.heap.scope()) {
                new Call("shifted", "shift").writing().run(() -> brief.transact(tx -> {
                    View old = tx.read(table);
                    IntStream fields = reverses ? IntStream.range(0, old.refCount()).map(i -> old.refCount() - 1 - i) : IntStream.range(1, old.refCount());
                    tx.setFields(table, Draft.of().refs(fields.mapToObj(old::getRef).toArray(Ref[]::new)));
                    return null;
                }));
            } catch (Call.Failed _) {
            }
            World.each(1, _ -> new Call("shifted", "walk").with("many", true).run(() -> {
                View left = scope.read(table);
                boolean isReversed = reverses && scope.getLong(left.getRef(0), 0) != 0;
                for (int from = SLOTS; from < left.refCount(); from += STRIDE) {
                    var parts = IntStream.range(from, Math.min(left.refCount(), from + STRIDE))
                            .mapToObj(i -> scope.async().read(left.getRef(isReversed ? left.refCount() - 1 - i : i))).toList();
                    for (int i = 0; i < parts.size(); i++) Plans.check(Program.heap.await(parts.get(i)), SHIFTED_WIDTH - left.refCount() + from + i);
                }
                return null;
            }));
        }
    }

    static Ref createLarge(Scope scope, Place place) {
        return scope.allocate(place, Draft.of().longs(0, 0).bytes(filler(0)));
    }

    static Ref createWide(Scope scope, IntFunction<Place> place) {
        return createWide(scope, WIDTH, place);
    }

    private static Ref createWide(Scope scope, int width, IntFunction<Place> place) {
        Ref table = scope.allocate(place.apply(1), Draft.of(0, width, 0, 0));
        for (int from = 0; from < width; from += STRIDE) {
            try (Scope brief = Program.heap.scope(scope.deadline())) {
                Batch make = brief.batch(place.apply(from / STRIDE)), store = brief.batch();
                List<Ref> parts = IntStream.range(from, from + STRIDE).mapToObj(i -> make.allocate(Plans.part(i < SLOTS ? 0 : i))).toList();
                make.commit();
                for (int i = 0; i < STRIDE; i++) store.setRef(table, from + i, parts.get(i));
                store.commit();
            }
        }
        return table;
    }

    private static byte[] filler(long tag) {
        SplittableRandom random = new SplittableRandom(tag);
        byte[] bytes = new byte[random.nextInt(random.nextInt(4) == 0 ? 1_500_000 : 200_000)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static void large(World world, Scope scope) {
        int i = Program.dice(LARGE), other = (i + 1) % LARGE;
        Ref object = world.large.get(i);
        String key = "large" + i;
        switch (Program.dice(6)) {
            case 0 -> {
                Call c = new Call("large", "swap").writes(key).sending();
                c.run(() -> scope.swapLong(object, 0, c.id), old -> c.reads(key, old));
            }
            case 1 -> {
                Call c = new Call("large", "rewrite").writes(key).sending();
                Batch batch = scope.batch().setLong(object, 1, c.id).setBytes(object, 0, filler(c.id));
                Result<Long> old = batch.swapLong(object, 0, c.id);
                c.run(() -> Program.heap.await(batch.commitAsync()), _ -> c.reads(key, old.get()));
            }
            case 2 -> {
                Call c = new Call("large", "transact");
                c.run(() -> scope.transact(tx -> {
                    c.attempt();
                    c.reads(key, verify(tx.read(object))).writes(key).writes("large" + other);
                    tx.setFields(world.large.get(other), Draft.of().longs(c.id, c.id).bytes(filler(c.id)));
                    tx.setLong(object, 0, c.id);
                    return c.sending();
                }));
            }
            case 3 -> Registers.migrate(scope, object, world.somewhere());
            default -> readLarge(world, scope, i);
        }
    }

    private static void readLarge(World world, Scope scope, int i) {
        Call c = new Call("large", "read");
        c.run(() -> scope.read(world.large.get(i)), view -> c.reads("large" + i, verify(view)));
    }

    private static long verify(View view) {
        Call.require(Arrays.equals(view.getBytes(0), filler(view.getLong(1))), "B2 G2", "a large object's bytes are not those of its tag " + view.getLong(1));
        return view.getLong(0);
    }

    private static View readSlot(World world, Scope scope, int slot) {
        Call c = new Call("wide", "read").with("many", true);
        return c.run(() -> scope.follow(world.wide.getFirst(), slot, ReadPath.NONE), part -> {
            Plans.check(part, part == null ? 0 : part.getLong(0));
            c.reads("slot" + slot, part.getLong(0));
        });
    }

    private static void swapSlot(World world, Scope scope, int slot) {
        View old = readSlot(world, scope, slot);
        long version = Call.newId();
        Ref part = new Call("wide", "allocate").writing().run(() -> scope.allocate(world.somewhere(), Plans.part(version)));
        Call c = new Call("wide", "cas").reads("slot" + slot, old.getLong(0)).writes("slot" + slot);
        c.id = version;
        c.sending().run(() -> scope.compareAndSetRef(world.wide.getFirst(), slot, old.ref(), part), c::matched);
    }

    /** An object on another shard is written first, so the wide one's shard is not the transaction's home. */
    private static void setSlotInTwoRounds(World world, Scope scope, int slot) {
        Call c = new Call("wide", "transact");
        c.run(() -> scope.transact(tx -> {
            c.attempt();
            tx.setLong(world.wide.getLast(), 0, c.id);
            tx.setRef(world.wide.getFirst(), slot, tx.create(world.somewhere(), Plans.part(c.id)));
            return c.writes("slot" + slot).sending();
        }));
    }

    static void audit(World world, Scope scope) {
        World.each(LARGE, i -> readLarge(world, scope, i));
        World.each(SLOTS, slot -> readSlot(world, scope, slot));
        World.each(1, _ -> new Call("wide", "walk").with("many", true).run(() -> {
            View table = scope.read(world.wide.getFirst());
            for (int from = SLOTS; from < WIDTH; from += STRIDE) {
                var parts = IntStream.range(from, Math.min(WIDTH, from + STRIDE)).mapToObj(i -> scope.async().read(table.getRef(i))).toList();
                for (int i = 0; i < parts.size(); i++) Plans.check(Program.heap.await(parts.get(i)), from + i);
            }
            return null;
        }));
    }
}
