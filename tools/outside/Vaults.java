import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.util.*;
import java.util.stream.*;

/** Maps under protected roots. Each step is a program of its own, so that nothing but the protection holds them in between. */
final class Vaults {
    private static final List<String> NAMES = List.of("removed", "replaced", "lapsing");

    private static HeapMap<Long, Maps.Cell> open(String root) {
        return HeapMap.open(Program.schema, root, Long.class, Maps.Cell.class);
    }

    /** The step is "fill", "lose", "read" or "clear". */
    static void take(String step, int number) {
        for (String name : NAMES) {
            String root = name + number;
            Program.insist(() -> {
                Call c = new Call("vault", step).with("root", root).with("many", true).writing();
                try (TypedScope scope = Program.schema.in(Program.heap.scope(java.time.Duration.ofSeconds(15)))) {
                    return c.run(() -> switch (step) {
                        case "fill" -> fill(scope, root, c);
                        case "read" -> name.equals("lapsing") ? c : c.with("contents", open(root).stream(scope).map(each -> each.value().version()).sorted().toList());
                        default -> step.equals("lose") && name.equals("replaced") ? replace(scope.raw(), root) : scope.raw().replaceRoot(root, null);
                    });
                }
            });
        }
    }

    private static Call fill(TypedScope scope, String root, Call c) {
        List<Long> versions = Stream.generate(Call::newId).limit(600).toList();
        open(root).putAll(scope, versions.stream().collect(Collectors.toMap(version -> version, Maps.Cell::new)));
        return c.with("contents", versions);
    }

    private static Object replace(Scope scope, String root) {
        Ref other = scope.allocate(Draft.of().longs(0));
        return scope.transact(tx -> {
            tx.replaceRoot(root, other);
            return null;
        });
    }
}
