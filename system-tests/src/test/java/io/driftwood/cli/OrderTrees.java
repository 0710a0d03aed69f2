package io.driftwood.cli;

import static java.util.Objects.requireNonNull;

import io.driftwood.admin.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The model's orders are trees of JSON, with every component that either version has. A set is a sorted list. */
final class OrderTrees {
    /** The components that the second version has added. */
    static final Set<String> ADDED = Set.of("seal", "hazard", "paidIn");

    private OrderTrees() {}

    static Map<String, Object> cast(@Nullable Object tree) {
        return (Map<String, Object>) requireNonNull(tree);
    }

    static List<Object> list(@Nullable Object tree) {
        return (List<Object>) requireNonNull(tree);
    }

    /** A copy without these members, in which equal values are equal objects. */
    static Map<String, Object> without(Object tree, Set<String> names) {
        return cast(copy(tree, names));
    }

    private static @Nullable Object copy(@Nullable Object tree, Set<String> dropped) {
        if (tree instanceof List<?> all)
            return new ArrayList<>(all.stream().map(each -> copy(each, dropped)).toList());
        if (tree instanceof Integer whole) return whole.longValue();
        if (tree instanceof BigDecimal real) return real.doubleValue();
        if (!(tree instanceof Map<?, ?> members)) return tree;
        Map<String, @Nullable Object> copy = new TreeMap<>();
        members.forEach((name, member) -> {
            if (!dropped.contains(name)) copy.put((String) name, copy(member, dropped));
        });
        if (copy.get("tags") instanceof List<?> tags) tags.sort(Comparator.comparing(String::valueOf));
        return copy;
    }

    static <T> T toRecord(Map<String, Object> tree, Class<T> type) {
        return type.cast(requireNonNull(toJava(tree, type)));
    }

    private static @Nullable Object toJava(@Nullable Object tree, Type type) {
        if (tree == null) return null;
        if (type instanceof ParameterizedType generic) {
            Type last = List.of(generic.getActualTypeArguments()).getLast();
            if (tree instanceof Map<?, ?> map)
                return map.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, each -> requireNonNull(toJava(each.getValue(), last))));
            List<?> all = list(tree).stream().map(each -> toJava(each, last)).toList();
            return generic.getRawType() == Set.class ? new HashSet<>(all) : all;
        }
        if (type == int.class) return Math.toIntExact((Long) tree);
        if (type == float.class) return ((Double) tree).floatValue();
        if (type == Currency.class)
            return new OrderVersions.Second.Currencies()
                    .decode(Base64.getDecoder().decode((String) tree));
        if (!(type instanceof Class<?> record) || !record.isRecord()) return tree;
        List<@Nullable Object> components = new ArrayList<>();
        for (RecordComponent each : record.getRecordComponents())
            components.add(toJava(cast(tree).get(each.getName()), each.getGenericType()));
        try {
            return record.getDeclaredConstructors()[0].newInstance(components.toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    static Map<String, Object> parse(String line) {
        try {
            return without(Json.TREES.readValue(line), Set.of());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
