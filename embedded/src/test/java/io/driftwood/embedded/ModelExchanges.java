package io.driftwood.embedded;

import static io.driftwood.embedded.VersionModel.contentOf;
import static io.driftwood.embedded.VersionModel.rawOf;
import static io.driftwood.embedded.VersionModel.recordOf;
import static io.driftwood.embedded.VersionModel.unknownIn;
import static io.driftwood.embedded.VersionModel.view;

import io.driftwood.client.typed.Declaration;
import io.driftwood.embedded.VersionModel.Stored;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For the {@link VersionModel}: a record that was read never replaces other newer data, unless values only change places in one attempt. */
final class ModelExchanges {
    private record Move(Object gone, Object come, boolean overwrites) {}

    private final boolean isNewerFirst;
    private final List<Move> moves = new ArrayList<>();

    ModelExchanges(boolean isNewerFirst) {
        this.isNewerFirst = isNewerFirst;
    }

    void beginAttempt() {
        moves.clear();
    }

    boolean overwritesAny() {
        return moves.stream().anyMatch(Move::overwrites);
    }

    /** False if it is refused at once. The two are of one record, which the writer has. */
    boolean replace(Stored old, Stored read, Class<?> record, boolean isObject, boolean wipes) {
        boolean carriesAny = addedOnly(read, record).keySet().stream()
                .anyMatch(name -> !Optional.empty().equals(addedValue(read, name, isObject)));
        if (addedIn(old, record, isObject).isEmpty()
                && !hasMoreInside(old, record)
                && !carriesAny
                && !hasMoreInside(read, record)) return true;
        boolean overwrites = wipes || overwrites(old, read, record, isObject);
        Move move = new Move(whole(old, record, isObject), whole(read, record, isObject), overwrites);
        if (!move.gone.equals(move.come)) moves.add(move);
        return !overwrites || !VersionModel.readsAs(old, record, view(read, record));
    }

    boolean onlyChangedPlaces() {
        Set<Object> involved = new HashSet<>();
        for (Move move : moves) if (move.overwrites) involved.add(move.gone);
        for (int round = 0; round < moves.size(); round++)
            for (Move move : moves) if (involved.contains(move.gone)) involved.add(move.come);
        return involved.stream()
                .allMatch(value ->
                        moves.stream().filter(move -> move.gone.equals(value)).count()
                                == moves.stream()
                                        .filter(move -> move.come.equals(value))
                                        .count());
    }

    /** An object has those up to the last that was given, and all if they were declared first. */
    private List<String> addedIn(Stored stored, Class<?> record, boolean isObject) {
        List<String> added = new ArrayList<>();
        for (Class<?> type : TwoVersions.New.TYPES)
            for (Class<?> newer : VersionModel.recordsOf(type))
                if (Declaration.nameOf(newer).equals(stored.type()))
                    for (RecordComponent part : newer.getRecordComponents()) added.add(Declaration.nameOf(part));
        for (RecordComponent part : record.getRecordComponents()) added.remove(Declaration.nameOf(part));
        if (!isObject) return List.copyOf(addedOnly(stored, record).keySet());
        while (!isNewerFirst && !added.isEmpty() && !stored.components().containsKey(added.getLast()))
            added.removeLast();
        return added;
    }

    private static Map<String, @Nullable Object> addedOnly(Stored stored, Class<?> record) {
        Map<String, @Nullable Object> added = unknownIn(stored, record);
        added.remove(TwoVersions.RETIRED);
        return added;
    }

    boolean overwrites(Stored old, Stored read, Class<?> record, boolean isObject) {
        for (String name : addedIn(old, record, isObject))
            if ((isObject || read.components().containsKey(name))
                    && !Objects.equals(addedValue(old, name, isObject), addedValue(read, name, isObject))) return true;
        return Stream.of(record.getRecordComponents()).anyMatch(part -> {
            String name = Declaration.nameOf(part);
            return overwritesIn(old.components().get(name), read.components().get(name), part.getGenericType());
        });
    }

    private boolean overwritesIn(@Nullable Object old, @Nullable Object read, Type type) {
        if (old == null || read == null) return false;
        if (rawOf(type) == Optional.class) return overwritesIn(old, read, contentOf(type));
        if (type == float.class) return !old.equals(read) && VersionModel.readsAs(old, type, view(read, type));
        if (old instanceof Stored was && read instanceof Stored own)
            return was.type().equals(own.type())
                    && overwrites(was, own, recordOf(rawOf(type), own).orElseThrow(), false);
        if (old instanceof Map<?, ?> was && read instanceof Map<?, ?> own)
            return own.keySet().stream().anyMatch(key -> overwritesIn(was.get(key), own.get(key), contentOf(type)));
        if (old instanceof List<?> was && read instanceof List<?> own)
            for (Object one : was)
                for (Object other : own)
                    if (VersionModel.readsAs(one, contentOf(type), view(other, contentOf(type)))
                            && overwritesIn(one, other, contentOf(type))) return true;
        return false;
    }

    /** In an object, one that is missing is the same as one that is empty. */
    private static @Nullable Object addedValue(Stored stored, String name, boolean isObject) {
        Object value = stored.components().getOrDefault(name, VersionModel.emptyOf(name));
        if (value instanceof Stored spare && spare.components().get("tags") instanceof List<?> tags)
            return spare.with("tags", new HashSet<>(tags));
        return isObject && Objects.equals(value, VersionModel.emptyOf(name)) ? Optional.empty() : value;
    }

    /** Equal for values that are equal to both programs. */
    private Object whole(Stored stored, Class<?> record, boolean isObject) {
        Map<String, @Nullable Object> whole = new HashMap<>();
        for (String name : addedOnly(stored, record).keySet()) whole.put(name, addedValue(stored, name, isObject));
        whole.values().removeIf(Optional.empty()::equals);
        for (RecordComponent part : record.getRecordComponents()) {
            String name = Declaration.nameOf(part);
            whole.put(name, wholeIn(stored.components().get(name), part.getGenericType()));
        }
        return new Stored(stored.type(), whole);
    }

    private @Nullable Object wholeIn(@Nullable Object stored, Type type) {
        if (stored == null) return type == long.class ? (Object) 0L : null;
        if (rawOf(type) == Optional.class) return wholeIn(stored, contentOf(type));
        if (stored instanceof Stored record)
            return recordOf(rawOf(type), record)
                    .map(known -> whole(record, known, false))
                    .orElse(record);
        if (stored instanceof Map<?, ?> map) {
            Map<Object, @Nullable Object> all = new HashMap<>();
            map.forEach((key, each) -> all.put(key, wholeIn(each, contentOf(type))));
            return all;
        }
        if (!(stored instanceof List<?> list)) return stored;
        Collection<@Nullable Object> all = rawOf(type) == Set.class ? new HashSet<>() : new ArrayList<>();
        for (Object each : list) all.add(wholeIn(each, contentOf(type)));
        return all;
    }

    /** Whether a nested value has anything that the program's type has no place for. */
    private static boolean hasMore(@Nullable Object stored, Type type) {
        if (stored == null) return false;
        if (rawOf(type) == Optional.class) return hasMore(stored, contentOf(type));
        if (stored instanceof Map<?, ?> map) return hasMore(new ArrayList<>(map.values()), type);
        if (stored instanceof List<?> all) return all.stream().anyMatch(each -> hasMore(each, contentOf(type)));
        if (stored instanceof Double number) return type == float.class && (double) number.floatValue() != number;
        if (!(stored instanceof Stored record)) return false;
        return recordOf(rawOf(type), record)
                .map(known -> !addedOnly(record, known).isEmpty() || hasMoreInside(record, known))
                .orElse(true);
    }

    private static boolean hasMoreInside(Stored stored, Class<?> record) {
        return Stream.of(record.getRecordComponents())
                .anyMatch(part -> hasMore(stored.components().get(Declaration.nameOf(part)), part.getGenericType()));
    }
}
