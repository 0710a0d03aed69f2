package io.driftwood.client.collections;

import io.driftwood.client.typed.Declaration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For tools, which have none of a program's classes: the indexes whose keys only a program's own code could make. */
public final class LegacyIndexes {
    private LegacyIndexes() {}

    /**
     * Gives their names.
     *
     * @param map the first line of a map's header
     * @param indexes those of its other lines whose indexes have not been dropped
     */
    public static List<String> among(String map, List<String> indexes, Collection<Declaration> records) {
        List<Declaration> named = records.stream()
                .filter(record -> map.endsWith(" " + record.name()))
                .toList();
        // A map of a sealed interface, or of Object, does not name its records.
        Collection<Declaration> values = named.isEmpty() ? records : named;
        return indexes.stream()
                .map(IndexDeclaration::parse)
                .filter(index -> index.isLegacy() || isCoded(values, index.from(), KeyShape.of(index.keys()), records))
                .map(IndexDeclaration::name)
                .toList();
    }

    private static boolean isCoded(
            Collection<Declaration> holders,
            @Nullable String component,
            KeyShape key,
            Collection<Declaration> records) {
        List<Declaration> nested = records.stream()
                .filter(record -> record.name().equals(key.typeName()))
                .toList();
        return holders.stream()
                .flatMap(holder -> holder.components().stream())
                .filter(each -> each.name().equals(component))
                .anyMatch(each -> each.type().startsWith("coded ")
                        || key.parts().stream().anyMatch(part -> isCoded(nested, part.component(), part, records)));
    }
}
