import io.driftwood.client.*;
import java.nio.file.*;
import java.util.*;

/** Objects that have migrated from one shard to each of the others, and some that were born there. A client that has never used them reads them when it is told to. */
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
            Files.createFile(ready);
            while (!Files.exists(go)) Program.sleep(10);
            List<Thread> readers = new ArrayList<>();
            for (int i = 0; i < objects.size(); i++) {
                int number = i;
                readers.add(Thread.startVirtualThread(() -> read(theirs, found.getRef(number), number, shards.get(number / 2))));
            }
            for (Thread reader : readers) reader.join();
        }
    }

    private static void read(Scope scope, Ref object, int number, int shard) {
        try {
            new Call("moved", number % 2 == 0 ? "native" : "migrant").with("on", shard)
                    .run(() -> scope.getLong(object, 0), value -> Call.require(value == number, "G3 G2", "object " + number + " has " + value));
        } catch (Call.Failed _) {
        }
    }
}
