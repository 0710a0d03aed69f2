import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.nio.file.*;
import java.util.*;

/**
 * Reads that need only shards that are well, made when a file says so: of objects that have migrated from one shard to each of the others, by a client
 * that has never used them; of objects that were born there; and of named lists that are open.
 */
final class Moved {
    static void readLater(int birthplace, Path ready, Path go) throws Exception {
        try (Scope scope = Program.heap.scope(); Driftwood other = Driftwood.connect(Program.options); Scope theirs = other.scope()) {
            List<Integer> shards = Program.world().shards.stream().filter(shard -> shard != birthplace).toList();
            List<Ref> objects = new ArrayList<>();
            for (int shard : shards) {
                objects.add(scope.allocate(Place.onShard(shard), Draft.of().longs(objects.size())));
                objects.add(scope.allocate(Place.onShard(birthplace), Draft.of().longs(objects.size())));
                Registers.migrate(scope, objects.getLast(), Place.onShard(shard));
            }
            Ref table = scope.allocate(Draft.of().refs(objects.toArray(Ref[]::new)));
            View found = theirs.read(theirs.redeem(scope.issueTicket(table, Program.LEASE)));
            List<Runnable> reads = new ArrayList<>();
            for (int i = 0; i < 8; i++) reads.add(listToRead(Program.schema.in(scope), i));
            Files.createFile(ready);
            while (!Files.exists(go)) Program.sleep(10);
            for (int i = 0; i < objects.size(); i++) {
                int number = i;
                reads.add(() -> read(number % 2 == 0 ? "native" : "migrant", List.of(shards.get(number / 2)), number, () -> theirs.getLong(found.getRef(number), 0)));
            }
            for (Thread reader : reads.stream().map(Thread::startVirtualThread).toList()) reader.join();
        }
    }

    private static Runnable listToRead(TypedScope scope, int number) {
        HeapList<Maps.Cell> list = HeapList.open(Program.schema, "elsewhere" + number, Maps.Cell.class);
        long index = list.add(scope, new Maps.Cell(number));
        List<Integer> shards = List.of(list.ref().homeShard(), list.pageNear(index).homeShard(), list.handle(scope, index).ref().homeShard());
        return () -> read("list's element", shards, number, () -> list.get(scope, index).version());
    }

    private static void read(String what, List<Integer> shards, long expected, java.util.concurrent.Callable<Long> read) {
        try {
            new Call("moved", what).with("on", shards).run(read, value -> Call.require(value == expected, "G3 G2", "object " + expected + " has " + value));
        } catch (Call.Failed _) {
        }
    }
}
