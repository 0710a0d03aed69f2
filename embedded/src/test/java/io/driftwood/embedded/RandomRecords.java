package io.driftwood.embedded;

import static io.driftwood.embedded.VersionModel.componentOf;
import static io.driftwood.embedded.VersionModel.construct;
import static io.driftwood.embedded.VersionModel.contentOf;
import static io.driftwood.embedded.VersionModel.rawOf;

import io.driftwood.client.typed.Handle;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a program might write: new values, records that it has read, and changed copies. Many are zero, null or empty. */
final class RandomRecords {
    private static final int RECENT = 6;

    private final Random random;
    private final List<?> handles;
    private Map<ReadAs, List<Object>> read = new HashMap<>();
    private Map<ReadAs, List<Object>> kept = Map.of();

    /** A record that was an object cannot take its newer data into another, nor the other way round. */
    private record ReadAs(Class<?> type, boolean isNested) {}

    RandomRecords(Random random, List<?> handles) {
        this.random = random;
        this.handles = handles;
    }

    void noteRead(Object record, boolean isNested) {
        ReadAs as = new ReadAs(record.getClass(), isNested);
        List<Object> recent = new ArrayList<>(read.getOrDefault(as, List.of()));
        if (recent.size() == RECENT) recent.remove(0);
        recent.add(record);
        read.put(as, recent);
    }

    /** It forgets what a failed attempt read, since its handles have closed. */
    void beginAttempt() {
        read = new HashMap<>(kept);
    }

    void committed() {
        kept = read;
    }

    /** @param like what it may be a changed copy of */
    Object record(Class<?> type, @Nullable Object like, boolean isNested) {
        Class<?> chosen = like != null && random.nextInt(4) > 0 ? like.getClass() : oneOf(VersionModel.recordsOf(type));
        List<Object> recent = read.getOrDefault(new ReadAs(chosen, isNested), List.of());
        if (!recent.isEmpty() && random.nextInt(3) == 0) return oneOf(recent);
        return construct(chosen, part -> {
            if (like == null || like.getClass() != chosen) return value(part.getGenericType(), null);
            Object was = componentOf(part, like);
            return random.nextInt(4) > 0 ? was : value(part.getGenericType(), was);
        });
    }

    @Nullable
    Object value(Type type, @Nullable Object like) {
        Class<?> raw = rawOf(type);
        if (raw == Optional.class)
            return Optional.ofNullable(
                    value(contentOf(type), like instanceof Optional<?> was ? was.orElse(null) : null));
        if (raw == List.class) return elements(contentOf(type), like);
        if (raw == Set.class) return new LinkedHashSet<>(elements(contentOf(type), like));
        if (raw == Map.class) return entries(contentOf(type), like);
        if (raw == int.class) return oneOf(List.of(0, 0, 1, -7));
        if (raw == long.class) return oneOf(List.of(0L, 0L, 1L, 500L, 1L << 40));
        if (raw == float.class) return oneOf(List.of(0f, 0.1f, 0.5f));
        if (raw == double.class) return oneOf(List.of(0d, 0.1, (double) 0.1f, 0.5));
        if (random.nextInt(5) == 0) return null;
        if (raw == Integer.class || raw == Long.class) return value(raw == Long.class ? long.class : int.class, null);
        if (raw == String.class) return oneOf(List.of("", "", "a", "b", "c"));
        if (raw == Handle.class) return random.nextBoolean() ? null : oneOf(handles);
        return raw.isEnum() ? oneOf(Arrays.asList(raw.getEnumConstants())) : record(raw, like, true);
    }

    private List<?> elements(Type type, @Nullable Object like) {
        List<@Nullable Object> all = new ArrayList<>();
        if (like instanceof Collection<?> was) all.addAll(was);
        Collections.shuffle(all, random);
        if (!all.isEmpty() && random.nextInt(3) == 0) all.remove(0);
        while (random.nextBoolean()) all.add(value(type, null));
        // By their first components, so that no two look alike to either program.
        Set<@Nullable Object> names = new HashSet<>();
        all.removeIf(each ->
                each instanceof Record && !names.add(componentOf(each.getClass().getRecordComponents()[0], each)));
        return all;
    }

    private Map<?, ?> entries(Type type, @Nullable Object like) {
        Map<Object, @Nullable Object> all = new LinkedHashMap<>();
        if (like instanceof Map<?, ?> was) all.putAll(was);
        for (String key : List.of("", "x")) {
            int choice = random.nextInt(6);
            if (choice == 0) all.remove(key);
            else if (choice < 3) all.put(key, value(type, all.get(key)));
        }
        return all;
    }

    /** Seldom one that the older program cannot read, or it would get little done. */
    <T> T oneOf(List<T> choices) {
        T choice = choices.get(random.nextInt(choices.size()));
        return TwoVersions.New.NOVELTIES.contains(choice) && random.nextInt(12) > 0 ? oneOf(choices) : choice;
    }
}
