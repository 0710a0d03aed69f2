package io.driftwood.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.driftwood.admin.ClusterOptions;
import io.driftwood.admin.CommandException;
import io.driftwood.admin.json.Json;
import io.driftwood.admin.json.ValueReader;
import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.PlainRange;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.TypedScope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that print some of a map's entries. */
final class SearchCommands {
    private SearchCommands() {}

    abstract static class Search implements Runnable {
        @Parameters(index = "0", paramLabel = "MAP", description = "The name of its root.")
        private String name = "";

        @Option(names = "--at-least", paramLabel = "KEY", description = "For a record, JSON, or its first part.")
        private @Nullable String atLeast;

        @Option(names = "--above", paramLabel = "KEY")
        private @Nullable String above;

        @Option(names = "--at-most", paramLabel = "KEY")
        private @Nullable String atMost;

        @Option(names = "--below", paramLabel = "KEY")
        private @Nullable String below;

        @Option(names = "--prefix", paramLabel = "TEXT", description = "Only the strings that begin so.")
        private @Nullable String prefix;

        @Option(names = "--descending", description = "From the greatest key down.")
        private boolean isDescending;

        @Option(names = "--limit", paramLabel = "N", description = "At most so many entries.")
        private long limit = Long.MAX_VALUE;

        @Mixin
        private ClusterOptions.WithName cluster = new ClusterOptions.WithName();

        /** Null if it is all of the map. */
        abstract @Nullable Stream<HeapEntry<Object, Classless>> entries(MapLines lines, TypedScope scope);

        @Override
        public void run() {
            if (limit < 0) throw new CommandException("--limit can't be negative");
            try (Driftwood heap = cluster.visit();
                    MapLines lines = MapLines.open(heap, name);
                    TypedScope scope = lines.schema().scope()) {
                Stream<HeapEntry<Object, Classless>> some = entries(lines, scope);
                LinePrinter.print(out -> {
                    if (some == null) lines.map().entries.forEach(entry -> out.line(lines.lineOf(entry)));
                    else some.limit(limit).forEach(entry -> out.line(lines.lineOf(entry)));
                });
            }
        }

        boolean isLimited() {
            return limit != Long.MAX_VALUE;
        }

        /** @param only the words of the one key that is wanted, if there is one */
        PlainRange rangeOf(MapLines lines, HeapType type, List<String> only) {
            var reader = new ValueReader(lines.types(), false, false, (_, _) -> {
                throw new BadArgumentException("it is a handle, which only a program can search by");
            });
            Function<@Nullable String, @Nullable Object> bound =
                    word -> word == null ? null : reader.bound(type, treeOf(type, word));
            if (only.isEmpty())
                return new PlainRange(
                        bound.apply(atLeast),
                        bound.apply(above),
                        bound.apply(atMost),
                        bound.apply(below),
                        prefix,
                        isDescending);
            if (atLeast != null || above != null || atMost != null || below != null || prefix != null)
                throw new CommandException("give a key or a range, not both");
            Object key = only.size() == 1 ? bound.apply(only.getFirst()) : reader.bound(type, only);
            return new PlainRange(key, null, key, null, null, isDescending);
        }

        private static Object treeOf(HeapType type, String word) {
            if (type.form() != HeapType.Form.KEY_RECORD || !word.matches("(?s)[\\[{].*")) return word;
            try {
                return Json.TREES.readValue(word);
            } catch (JsonProcessingException e) {
                throw new CommandException("the key " + word + " is not JSON: " + e.getOriginalMessage());
            }
        }
    }

    @Command(name = "scan", description = "Prints a map's entries, or a range of a sorted map's, as lines of JSON.")
    static final class ScanMap extends Search {
        @Override
        @Nullable
        Stream<HeapEntry<Object, Classless>> entries(MapLines lines, TypedScope scope) {
            PlainRange range = rangeOf(lines, lines.map().keyType(), List.of());
            return range.equals(PlainRange.ALL) && !isLimited() ? null : lines.map().stream(scope, range);
        }
    }

    @Command(
            name = "find",
            description = "Prints the entries that have a key in one of a map's indexes, as lines of JSON.")
    static final class Find extends Search {
        @Parameters(index = "1", paramLabel = "INDEX", description = "Its name, as `get MAP` shows it.")
        private String index = "";

        @Parameters(
                index = "2..*",
                paramLabel = "KEY",
                description = "A word for each part of a record, or for its first parts. Or else give a range.")
        private List<String> key = new ArrayList<>();

        @Override
        Stream<HeapEntry<Object, Classless>> entries(MapLines lines, TypedScope scope) {
            return lines.map().find(scope, index, type -> rangeOf(lines, type, key));
        }
    }
}
