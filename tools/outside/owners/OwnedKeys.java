import io.driftwood.client.collections.HeapEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** What one owner's keys must hold, and the comparison of answers with that. */
@NullMarked
final class OwnedKeys {
    static final int COUNT = 150;
    private static final int FORGOTTEN_ONE_IN = 300;

    final String name;
    final NavigableMap<String, OwnedMaps.Parcel> held = new TreeMap<>();
    private final boolean forgets;

    OwnedKeys(String name, boolean forgets) {
        this.name = name;
        this.forgets = forgets;
    }

    /** The number comes first, so that all owners' keys are mingled. Some are long. */
    String key(int number) {
        return String.format(Locale.ROOT, "%04d/%s/%s", number, name, "x".repeat(number % 5 == 0 ? 200 : 0));
    }

    /** A key with no parcel has been removed. */
    void confirmed(Set<String> keys, Map<String, OwnedMaps.Parcel> parcels) {
        if (forgets && Program.dice(FORGOTTEN_ONE_IN) == 0) return;
        for (String key : keys) held.compute(key, (_, _) -> parcels.get(key));
    }

    static long idOf(OwnedMaps.@Nullable Parcel parcel) {
        return parcel == null ? 0 : parcel.id();
    }

    static void require(Object wanted, Object got, String what) {
        Call.require(
                wanted.equals(got),
                "D4 D41 G2 G9 G22",
                (what + ": got " + got + ", wanted " + wanted).replaceAll("x{20,}", ""));
    }

    /** Of this owner's entries, just those that pass the test must have been found, once each. */
    void requireFound(
            List<HeapEntry<String, OwnedMaps.Parcel>> found, Predicate<Map.Entry<String, OwnedMaps.Parcel>> test) {
        List<String> extra = found.stream()
                .filter(entry -> entry.key().contains("/" + name + "/"))
                .map(entry -> entry.key() + "=" + entry.value().id())
                .collect(Collectors.toCollection(ArrayList::new));
        List<String> missing = new ArrayList<>();
        for (var entry : held.entrySet()) {
            String wanted = entry.getKey() + "=" + entry.getValue().id();
            if (test.test(entry) && !extra.remove(wanted)) missing.add(wanted);
        }
        require(List.of(List.of(), List.of()), List.of(extra, missing), "the extra and the missing entries");
    }
}
