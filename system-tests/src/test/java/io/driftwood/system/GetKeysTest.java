package io.driftwood.system;

import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.wire.Refs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code get} never takes one key or name for another. */
class GetKeysTest extends SmallCluster {
    record Note(String text) {}

    /** The seeds are as an environment file leaves them: with quotes, spaces and a carriage return. */
    private Commands in(Path directory, String locale) {
        String seeds = "\"" + String.join(", ", cluster.seeds()) + "\"\r";
        return new Commands(directory, Map.of("DRIFTWOOD_SEEDS", seeds, "LC_ALL", locale));
    }

    @Test
    void aKeyIsTakenLetterForLetterOrRefused(@TempDir Path directory) throws IOException {
        Schema schema = Schema.declare(heap, Note.class);
        List<String> keys = List.of("@@desk", "@desk", "Hull", "--help", "${user.name}", "\"Hull\"", "a,b");
        try (var notes = HeapMap.open(schema, "notes", String.class, Note.class);
                var byId = HeapMap.open(schema, "by-id", UUID.class, Note.class);
                var scope = schema.scope()) {
            for (String key : keys) notes.put(scope, key, new Note("value-" + keys.indexOf(key)));
            byId.put(scope, new UUID(0, 1), new Note("the first"));
        }
        Files.writeString(directory.resolve("desk"), "Hull");
        Commands driftwood = in(directory, "C");
        for (String key : keys)
            driftwood.succeeds("get notes " + (key.startsWith("-") ? "-- " : "") + key, "value-" + keys.indexOf(key));
        driftwood.succeeds("get by-id 00000000-0000-0000-0000-000000000001", "the first");
        driftwood.fails("get by-id 0-0-0-0-f000000000001", "is not a key of type UUID");
    }

    @Test
    void aRootThatIsNamedLikeAReferenceIsNotTakenForIt(@TempDir Path directory) {
        try (var scope = heap.scope()) {
            Ref object = scope.allocate(Draft.of().longs(111_111));
            String name = Refs.format(object.id());
            scope.setRoot(name, scope.allocate(Draft.of().longs(222_222)));
            Commands driftwood = in(directory, "C");
            driftwood.fails("get " + name, "--root or --ref");
            driftwood.succeeds("get --ref " + name, "111111");
            driftwood.succeeds("get --root " + name, "222222");
        }
    }
}
