import static java.util.Objects.requireNonNull;

import io.driftwood.client.collections.HeapEntry;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** One thread's plain calls on its own keys of a shared map. */
@NullMarked
final class Owner {
    private static final long SEASON_US = 15_000_000;

    /** A write. A key with no parcel is removed. */
    private record Change(Set<String> keys, Map<String, OwnedMaps.Parcel> parcels) {
        static Change of(String key, OwnedMaps.@Nullable Parcel parcel) {
            return new Change(Set.of(key), parcel == null ? Map.of() : Map.of(key, parcel));
        }
    }

    private final HeapMap<String, OwnedMaps.Parcel> map;
    private final boolean hasIndexes;
    private final OwnedKeys own;
    private @Nullable Change inDoubt;
    private boolean hasExpired;

    Owner(HeapMap<String, OwnedMaps.Parcel> map, boolean hasIndexes, OwnedKeys own) {
        this.map = map;
        this.hasIndexes = hasIndexes;
        this.own = own;
    }

    /** The map grows and shrinks by turns. */
    void step(TypedScope scope) {
        boolean grows = Call.now() / SEASON_US % 2 == 0;
        int number = Program.dice(OwnedKeys.COUNT);
        String key = own.key(number);
        if (inDoubt != null) settle(scope, inDoubt);
        else if (Program.dice(3) == 0) read(scope, number);
        else if (Program.dice(5) > 1) writeAnyhow(scope, key, grows);
        else if (grows) put(scope, key);
        else remove(scope, Objects.requireNonNullElse(own.held.ceilingKey(key), key));
    }

    private OwnedMaps.Parcel newParcel(int shelf) {
        List<String> tags = Stream.generate(() -> "t" + Program.dice(30))
                .limit(Program.dice(4))
                .toList();
        return new OwnedMaps.Parcel(Call.newId(), own.name, shelf, tags, new byte[Program.dice(10) == 0 ? 3000 : 10]);
    }

    private OwnedMaps.Parcel newParcel() {
        return newParcel(Program.dice(30));
    }

    private void writeAnyhow(TypedScope scope, String key, boolean grows) {
        OwnedMaps.Parcel old = own.held.get(key);
        switch (Program.dice(7)) {
            case 0 -> put(scope, key);
            case 1 -> remove(scope, key);
            case 2 -> {
                OwnedMaps.Parcel parcel = newParcel();
                write(
                        "putIfAbsent",
                        Change.of(key, old == null ? parcel : old),
                        () -> map.putIfAbsent(scope, key, parcel),
                        found -> OwnedKeys.require(old != null, found != null, key));
            }
            case 3 -> {
                OwnedMaps.Parcel next = old == null ? null : newParcel(old.shelf());
                AtomicLong seen = new AtomicLong();
                write(
                        "update",
                        Change.of(key, next),
                        () -> map.update(scope, key, stored -> {
                            seen.set(OwnedKeys.idOf(stored));
                            return stored == null ? null : next;
                        }),
                        _ -> OwnedKeys.require(OwnedKeys.idOf(old), seen.get(), key));
            }
            case 4 -> {
                Handle<OwnedMaps.Parcel> handle = OwnedMaps.call("handle").run(() -> map.handle(scope, key));
                write(
                        "compareAndSet",
                        Change.of(key, null),
                        () -> map.compareAndSet(scope, key, handle, null),
                        matched -> OwnedKeys.require(true, requireNonNull(matched), key));
            }
            default -> {
                Map<String, OwnedMaps.Parcel> all = new HashMap<>();
                for (int left = Program.dice(grows ? 30 : 2); left >= 0; left--)
                    all.put(own.key(Program.dice(OwnedKeys.COUNT)), newParcel());
                if (Program.dice(2) == 0) putAll(scope, all);
                else
                    write(
                            "load",
                            new Change(all.keySet(), all),
                            () -> map.load(all.entrySet().stream(), _ -> {}),
                            _ -> {});
            }
        }
    }

    private void put(TypedScope scope, String key) {
        OwnedMaps.Parcel parcel = newParcel();
        write(
                "put",
                Change.of(key, parcel),
                () -> map.put(scope, key, parcel),
                old -> OwnedKeys.require(own.held.containsKey(key), old != null, key));
    }

    private void remove(TypedScope scope, String key) {
        write(
                "remove",
                Change.of(key, null),
                () -> map.remove(scope, key),
                old -> OwnedKeys.require(own.held.containsKey(key), old != null, key));
    }

    private void putAll(TypedScope scope, Map<String, OwnedMaps.Parcel> all) {
        write(
                "putAll",
                new Change(all.keySet(), all),
                () -> {
                    map.putAll(scope, all);
                    return all;
                },
                _ -> {});
    }

    private void write(String op, Change change, Callable<@Nullable Object> body, Consumer<@Nullable Object> check) {
        try {
            OwnedMaps.call(op).writing().run(body, check);
            own.confirmed(change.keys, change.parcels);
            inDoubt = null;
        } catch (Call.Failed failed) {
            if (failed.isInDoubt || failed.outcome.equals("wrong")) {
                // A read can settle only a write that is the sole one in doubt.
                hasExpired = failed.outcome.equals("expired") && inDoubt == null;
                inDoubt = change;
            }
            throw failed;
        }
    }

    /** After an expiry a read settles it (D56). After a bulk call that was partly done, the manual says to call again. */
    private void settle(TypedScope scope, Change change) {
        if (hasExpired) {
            Map<String, OwnedMaps.Parcel> found = OwnedMaps.call("settle")
                    .run(
                            () -> map.getAll(scope, change.keys),
                            got -> change.keys.forEach(
                                    key -> requireOldOrNew(key, OwnedKeys.idOf(got.get(key)), change)));
            own.confirmed(change.keys, found);
            inDoubt = null;
        } else if (change.parcels.isEmpty()) {
            write(
                    "removeAgain",
                    change,
                    () -> map.remove(scope, change.keys.iterator().next()),
                    _ -> {});
        } else {
            putAll(scope, change.parcels);
        }
    }

    private void requireOldOrNew(String key, long id, Change change) {
        if (id != OwnedKeys.idOf(change.parcels.get(key)))
            OwnedKeys.require(OwnedKeys.idOf(own.held.get(key)), id, key);
    }

    private void read(TypedScope scope, int number) {
        String key = own.key(number);
        switch (Program.dice(hasIndexes ? 8 : 5)) {
            case 0, 1 ->
                OwnedMaps.call("get")
                        .run(
                                () -> OwnedKeys.idOf(map.get(scope, key)),
                                id -> OwnedKeys.require(OwnedKeys.idOf(own.held.get(key)), id, key));
            case 2 -> {
                List<String> keys =
                        IntStream.range(0, OwnedKeys.COUNT).mapToObj(own::key).toList();
                OwnedMaps.call("getAll")
                        .run(
                                () -> map.getAll(scope, keys),
                                got -> OwnedKeys.require(ids(own.held), ids(got), "all keys"));
            }
            case 3 -> {
                if (Program.dice(4) > 0) return;
                var slices = map.slices(1 + Program.dice(4));
                scan(
                        "scan",
                        () -> slices.stream()
                                .flatMap(slice -> map.stream(scope, slice))
                                .toList(),
                        _ -> true);
            }
            case 4 -> {
                if (!(map instanceof HeapSortedMap<String, OwnedMaps.Parcel> sorted)) return;
                String low = own.key(Math.max(0, number - 30));
                scan(
                        "range",
                        () -> sorted.stream(
                                        scope, Range.atLeast(low).andAtMost(key).descending())
                                .toList(),
                        entry -> entry.getKey().compareTo(low) >= 0
                                && entry.getKey().compareTo(key) <= 0);
            }
            default -> search(scope, Program.dice(30));
        }
    }

    private void search(TypedScope scope, int shelf) {
        String tag = "t" + shelf;
        switch (Program.dice(3)) {
            case 0 ->
                scan(
                        "shelves",
                        () -> map.find(
                                        scope,
                                        OwnedMaps.Parcel.BY_SHELF,
                                        Range.atLeast(shelf).andBelow(shelf + 3))
                                .toList(),
                        entry -> entry.getValue().shelf() >= shelf
                                && entry.getValue().shelf() < shelf + 3);
            case 1 ->
                scan(
                        "tag",
                        () -> map.find(scope, OwnedMaps.Parcel.BY_TAG, tag).toList(),
                        entry -> entry.getValue().tags().contains(tag));
            default ->
                scan(
                        "shelf",
                        () -> scope.transact(tx ->
                                map.find(tx, OwnedMaps.Parcel.BY_SHELF, shelf).toList()),
                        entry -> entry.getValue().shelf() == shelf);
        }
    }

    private void scan(
            String op,
            Callable<List<HeapEntry<String, OwnedMaps.Parcel>>> body,
            Predicate<Map.Entry<String, OwnedMaps.Parcel>> test) {
        OwnedMaps.call(op).run(body, found -> own.requireFound(found, test));
    }

    private static List<Long> ids(Map<String, OwnedMaps.Parcel> parcels) {
        return parcels.values().stream().map(OwnedMaps.Parcel::id).toList();
    }
}
