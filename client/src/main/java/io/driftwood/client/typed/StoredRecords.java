package io.driftwood.client.typed;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For collections: reads objects by the heap's declarations, which may have types and components that this program lacks. */
public final class StoredRecords {
    private final Schema schema;
    private volatile Lines lines;

    /** One reading of the registry. */
    static final class Lines {
        private final List<TypeRegistry.Entry> entries;
        private final Map<Integer, List<Component>> byLine = new ConcurrentHashMap<>();
        private final Map<String, List<Component>> byName = new ConcurrentHashMap<>();

        Lines(List<TypeRegistry.Entry> entries) {
            this.entries = entries;
        }

        @Nullable
        String nameOf(int type) {
            int line = type - TypeRegistry.FIRST_NUMBER;
            if (line < 0 || line >= entries.size()) return null;
            TypeRegistry.Entry entry = entries.get(line);
            return entry.isSkipped() || entry.isEnum() ? null : entry.name();
        }

        List<Component> at(int line) {
            return byLine.computeIfAbsent(
                    line, same -> Component.layOut(entries.get(line).fields()));
        }

        /** A nested record has no number, so it goes by the longest line of its name. */
        List<Component> named(String record) {
            return byName.computeIfAbsent(
                    record,
                    same -> IntStream.of(TypeLines.linesOf(entries, record))
                            .mapToObj(this::at)
                            .reduce(List.of(), (one, other) -> one.size() > other.size() ? one : other));
        }

        List<String> recordsOf(String sealed) {
            return new Spelling(entries).recordsOf(sealed);
        }

        /** A sealed interface's has the components of all its records. */
        StoredRecord specimen(String type) {
            List<Component> all = Stream.concat(Stream.of(type), recordsOf(type).stream())
                    .distinct()
                    .flatMap(record -> named(record).stream())
                    .toList();
            return new StoredRecord(type, all, null, this);
        }

        /** It only ever grows. */
        int size() {
            return entries.stream().mapToInt(entry -> 1 + entry.fields().size()).sum();
        }
    }

    public StoredRecords(Schema schema) {
        this.schema = schema;
        lines = new Lines(schema.registry());
    }

    /** Learns what other programs have declared since. */
    public CompletableFuture<Void> readDeclarations(Scope scope) {
        return TypeRegistry.readAsync(scope).thenAccept(entries -> learn(new Lines(entries)));
    }

    /** Of two readings that overlap, the earlier may end later. */
    private synchronized void learn(Lines read) {
        if (read.size() >= lines.size()) lines = read;
    }

    /** The record that has this type number, or null if it knows of none. */
    public @Nullable String nameOf(int type) {
        return lines.nameOf(type);
    }

    /** A value of a record or a sealed interface that has only types, and one element in each collection. Following a path through it checks that. */
    public StoredRecord specimen(String type) {
        return lines.specimen(type);
    }

    /** @param read is asked for the lists of handles that did not come with it */
    public CompletableFuture<StoredObject> of(View object, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        return schema.withTypes(completedFuture(object)).thenCompose(same -> of(StoredFields.of(object), null, read));
    }

    /** The object that a draft will become. */
    public CompletableFuture<StoredObject> of(Draft draft, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        return of(StoredFields.of(draft.rows()), draft, read);
    }

    private CompletableFuture<StoredObject> of(
            StoredFields fields, @Nullable Draft draft, BiFunction<Ref, ReadPath, CompletableFuture<View>> read) {
        Lines known = lines;
        String name = known.nameOf(fields.type());
        if (name == null)
            throw new WrongTypeException("expected a record, but the heap has no declaration of type " + fields.type());
        List<Component> components = known.at(fields.type() - TypeRegistry.FIRST_NUMBER);
        RecordLayout own = schema.layoutOfType(fields.type());
        return fields.asPlain(components, read)
                .thenApply(plain -> new StoredObject(
                        new StoredRecord(name, components, plain, known), fields.isImmutable(), own, draft));
    }
}
