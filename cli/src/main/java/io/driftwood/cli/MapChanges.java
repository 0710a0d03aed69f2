package io.driftwood.cli;

import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.embedded.OpenBackup;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a map that differ between two backups. Each key is looked up in the other, so nothing is kept, and the root may have come to
 * point to another map.
 *
 * @param areOfOneCluster if not, one type number may stand for two types, so only the lines can be compared
 */
record MapChanges(MapLines earlier, MapLines later, boolean areOfOneCluster, LinePrinter out) {
    static void print(OpenBackup earlier, OpenBackup later, String name, LinePrinter out) {
        try (MapLines now = MapLines.open(later.heap(), name);
                MapLines then = openIfThere(earlier, name)) {
            if (then == null) now.map().entries.forEach(entry -> out.line(now.lineOf(entry)));
            else new MapChanges(then, now, later.isOfSameClusterAs(earlier), out).print();
        }
    }

    private static @Nullable MapLines openIfThere(OpenBackup backup, String name) {
        try (Scope scope = backup.heap().scope()) {
            return scope.getRoot(name) == null ? null : MapLines.open(backup.heap(), name);
        }
    }

    /** Those that have gone come first, since a key of another type may be spelt alike. */
    private void print() {
        boolean haveLikeKeys = earlier.map().keyType().equals(later.map().keyType());
        earlier.map().entries.forEach(entry -> {
            if (haveLikeKeys && isStillThere(entry.key())) out.passOver();
            else out.line(earlier.lineOf(entry).gone());
        });
        later.map().entries.forEach(entry -> {
            if (haveLikeKeys && isAsItWas(entry)) out.passOver();
            else out.line(later.lineOf(entry));
        });
    }

    private boolean isStillThere(Object key) {
        try (TypedScope scope = later.schema().scope()) {
            return later.map().entries.containsKey(scope, key);
        }
    }

    private boolean isAsItWas(HeapEntry<Object, Classless> entry) {
        try (TypedScope then = earlier.schema().scope();
                Scope now = later.schema().heap().scope()) {
            Classless old = earlier.map().entries.get(then, entry.key());
            if (old == null) return false;
            if (areOfOneCluster
                    && later.types()
                            .current()
                            .holdEqualValues(
                                    MapLines.viewOf(old), then.raw()::read, MapLines.viewOf(entry.value()), now::read))
                return true;
            return earlier.lineOf(entry.key(), old).equals(later.lineOf(entry));
        }
    }
}
