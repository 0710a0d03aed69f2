package io.driftwood.client.typed;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * For collections: the numbers that two programs may read differently, since one has widened them from {@code float} to {@code double}.
 * A component that holds any is named as the heap knows it, as in {@code Parcel.weight}.
 */
public final class Floats {
    private static final Pattern HOLDS_FLOAT = Pattern.compile("(^|[<,])[fF]loat($|[>,])");

    private Floats() {}

    /** The components of a type, and of those that it leads to, in which this program has floats. */
    public static SortedSet<String> in(Class<?> type) {
        Set<Class<?>> closure = new HashSet<>();
        RecordShape.gather(type, closure);
        SortedSet<String> names = new TreeSet<>();
        for (Class<?> each : closure) {
            if (!each.isRecord()) continue;
            List<RecordShape.Member> members = RecordShape.of(each).members;
            for (int i = 0; i < members.size(); i++)
                if (HOLDS_FLOAT.matcher(members.get(i).type().declaration()).find())
                    names.add(nameOf(each.getRecordComponents()[i]));
        }
        return names;
    }

    /** Those in which this program has none, but the heap's declaration has. */
    public static SortedSet<String> widenedIn(Schema schema, Class<?> type) {
        Set<Class<?>> closure = new HashSet<>();
        RecordShape.gather(type, closure);
        Set<String> records = closure.stream().map(RecordShape::nameOf).collect(Collectors.toSet());
        SortedSet<String> names = new TreeSet<>();
        for (TypeRegistry.Entry entry : schema.registry()) {
            if (!records.contains(entry.name())) continue;
            for (Component each : Component.layOut(entry.fields()))
                if (HOLDS_FLOAT.matcher(each.type()).find()) names.add(entry.name() + "." + each.name());
        }
        names.removeAll(in(type));
        return names;
    }

    private static String nameOf(RecordComponent component) {
        return Declaration.nameOf(component.getDeclaringRecord()) + "." + Declaration.nameOf(component);
    }

    /**
     * A record's plain value, with a change to each number that no float is equal to. If only this program reads it rounded, it is rounded the
     * other way, so that the true number lies between the two readings. If only the other program does, it is rounded as there.
     *
     * @return the very value that it was given, if there is no such number
     */
    static Object readOtherwise(Class<?> record, List<?> plain, Set<String> floatsElsewhere) {
        RecordComponent[] components = record.getRecordComponents();
        List<?> stored = new ArrayList<>(plain);
        List<@Nullable Object> other = new ArrayList<>(stored);
        for (int i = 0; i < components.length; i++) {
            int at = RecordShape.of(record).members.get(i).position();
            boolean isFloatElsewhere = !floatsElsewhere.isEmpty() && floatsElsewhere.contains(nameOf(components[i]));
            if (at < other.size())
                other.set(
                        at, inValue(components[i].getGenericType(), other.get(at), isFloatElsewhere, floatsElsewhere));
        }
        return isSame(stored, other) ? plain : other;
    }

    private static @Nullable Object inValue(
            Type type, @Nullable Object plain, boolean isFloatElsewhere, Set<String> floatsElsewhere) {
        if (type instanceof ParameterizedType generic && generic.getRawType() == Optional.class)
            return inValue(generic.getActualTypeArguments()[0], plain, isFloatElsewhere, floatsElsewhere);
        if (plain instanceof Double number) {
            float nearest = number.floatValue();
            if (Double.compare(nearest, number) == 0) return plain;
            if (type == float.class || type == Float.class)
                return isFloatElsewhere ? plain : Double.valueOf(Math.nextAfter(nearest, number));
            return isFloatElsewhere ? Double.valueOf(nearest) : plain;
        }
        if (!(plain instanceof List<?> parts)) return plain;
        if (type instanceof Class<?> record && record.isRecord()) return readOtherwise(record, parts, floatsElsewhere);
        List<@Nullable Object> other = new ArrayList<>(parts);
        if (type instanceof ParameterizedType collection) {
            // A map's keys and values take turns.
            Type[] turns = collection.getActualTypeArguments();
            for (int i = 0; i < other.size(); i++)
                other.set(i, inValue(turns[i % turns.length], other.get(i), isFloatElsewhere, floatsElsewhere));
        } else {
            for (Class<?> leaf : ValueTypes.leavesOf((Class<?>) type).toList())
                if (RecordShape.nameOf(leaf).equals(parts.get(0)))
                    other.set(1, inValue(leaf, parts.get(1), false, floatsElsewhere));
        }
        return isSame(parts, other) ? plain : other;
    }

    private static boolean isSame(List<?> one, List<?> other) {
        for (int i = 0; i < one.size(); i++) if (one.get(i) != other.get(i)) return false;
        return true;
    }
}
