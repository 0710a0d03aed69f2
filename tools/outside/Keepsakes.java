import io.driftwood.client.*;
import java.nio.file.*;
import java.util.*;

/** A ring across the shards, which is made before a salvage or a restore and asked about afterwards. Each step is a program of its own. */
final class Keepsakes {
    private static final String ROOT = "keepsake";
    private static final int LINKS = 8;

    /** The step is "keep", "orphan", "held", "released" or "foreign". The file has the ring's ids, as a user would store them outside the heap. */
    static void take(String step, Path file) throws Exception {
        try (Scope scope = Program.heap.scope()) {
            if (step.equals("keep")) Files.write(file, make(scope));
            List<String> ids = Files.readAllLines(file);
            switch (step) {
                case "orphan", "foreign" -> write(() -> scope.replaceRoot(ROOT, null));
                case "held", "released" -> awaitThreeCycles();
                default -> {}
            }
            for (String id : ids) {
                switch (step) {
                    case "orphan", "held" -> ask(scope, id, true, "D69", "a salvage did not hold ");
                    case "released" -> ask(scope, id, false, "D69 B4 G4", "three cycles after its release, there is still ");
                    case "foreign" -> refuse(scope, id);
                    default -> {}
                }
            }
        }
    }

    private static List<String> make(Scope scope) {
        List<Ref> ring = new ArrayList<>();
        for (int i = 0; i < LINKS; i++) {
            Place place = Program.insist(Program::world).shard(i % Program.world().shards.size());
            ring.add(write(() -> scope.allocate(place, Draft.of().refs(ring.isEmpty() ? null : ring.getLast()))));
        }
        write(() -> scope.swapRef(ring.getFirst(), 0, ring.getLast()));
        write(() -> scope.replaceRoot(ROOT, ring.getFirst()));
        return ring.stream().map(link -> link.objectId().toString()).toList();
    }

    private static <T> T write(java.util.concurrent.Callable<T> call) {
        return Program.insist(() -> new Call("keepsake", "write").writing().run(call));
    }

    private static void ask(Scope scope, String id, boolean expected, String promises, String otherwise) {
        World.each(1, _ -> new Call("keepsake", "exists").with("for", "D69").run(() -> scope.exists(ObjectId.parse(id)), exists -> Call.require(exists == expected, promises, otherwise + id)));
    }

    private static void refuse(Scope scope, String id) {
        long bare = Program.insist(Program::world).registers.getFirst().id();
        World.each(1, _ -> new Call("keepsake", "foreign").with("for", "D70").expecting(BadArgumentException.class, "D70", "a restored cluster took " + id, () -> scope.exists(ObjectId.parse(id))));
        World.each(1, _ -> new Call("keepsake", "bare").with("for", "D70").expecting(BadArgumentException.class, "D70", "a restored cluster took a bare id", () -> scope.exists(bare)));
    }

    /** All of one coordinator, in one term. */
    private static void awaitThreeCycles() {
        for (io.driftwood.wire.ClusterStatus first = null; ; Program.sleep(200)) {
            try {
                var status = Program.heap.operator().status();
                if (status.coordinator() == 0) continue;
                if (first == null || first.coordinator() != status.coordinator() || first.directory().term() != status.directory().term()) first = status;
                if (status.fullCycles() >= first.fullCycles() + 3) return;
            } catch (RefusedException _) {
                // No node answers.
            }
        }
    }
}
