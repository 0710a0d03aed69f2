package io.driftwood.client.typed;

import io.driftwood.client.WrongTypeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a plain value of one whose nested {@link PlainRecord records} may leave components out. It has the rules that {@link Structure} has
 * for an older program.
 *
 * <ol>
 *   <li>A record inherits from the one that was in its place, if that is of its type. A map's value inherits from the one with its key.
 *   <li>An element of a list or a set, or a map's key, inherits only from one that it leaves unchanged.
 *   <li>If an element that would have had something to pass on has gone, and it may have been changed rather than removed, the write is
 *       refused.
 * </ol>
 */
record PlainMerge(HeapTypes types) {
    private static final int NEW = -1;

    static boolean isWhole(@Nullable Object given) {
        if (given instanceof PlainRecord record) return isWhole(record.values);
        if (!(given instanceof List<?> list)) return given != PlainRecord.LEFT_OUT;
        for (Object each : list) if (!isWhole(each)) return false;
        return true;
    }

    @Nullable
    Object over(HeapType type, @Nullable Object given, @Nullable Object old) {
        if (given == null || !type.holdsRecords()) return given;
        if (type.form() == HeapType.Form.OPTIONAL) return over(type.elementAt(0), given, old);
        if (given instanceof PlainRecord record) return overRecord(type, record, (List<?>) old);
        // An element that says all has nothing to inherit.
        boolean mayInherit = old != null && (!isWhole(given) || hasUnknownComponents(type, old));
        return overElements(type, (List<?>) given, mayInherit && old instanceof List<?> all ? all : List.of());
    }

    private List<?> overRecord(HeapType type, PlainRecord given, @Nullable List<?> old) {
        String name = given.type.name();
        List<?> before = old != null && type.recordIn(old).equals(name) ? type.componentsIn(old) : List.of();
        List<@Nullable Object> merged = new ArrayList<>();
        for (Object value : given.values) {
            HeapType own = given.type.types().get(merged.size());
            Object was = merged.size() < before.size() ? before.get(merged.size()) : own.empty();
            merged.add(value == PlainRecord.LEFT_OUT ? was : over(own, value, was));
        }
        if (before.size() > merged.size()) merged.addAll(before.subList(merged.size(), before.size()));
        return type.nest(name, merged);
    }

    private List<?> overElements(HeapType type, List<?> given, List<?> old) {
        int width = type.arguments().size();
        int[] sources = match(type.elementAt(0), every(width, given), every(width, old));
        List<@Nullable Object> merged = new ArrayList<>();
        for (int at = 0; at < given.size(); at++) {
            int source = sources[at / width];
            Object was = source == NEW ? null : old.get(source * width + at % width);
            merged.add(over(type.elementAt(at), given.get(at), was));
        }
        if (width == 1 || IntStream.of(sources).noneMatch(source -> source == NEW)) return merged;
        // A value may have moved to a new key.
        for (int gone : leftOver(sources, old.size() / width))
            for (int entry = 0; entry < sources.length; entry++)
                if (sources[entry] == NEW
                        && inherits(type.elementAt(1), given.get(2 * entry + 1), old.get(2 * gone + 1)))
                    throw wouldLose();
        return merged;
    }

    private static List<?> every(int width, List<?> all) {
        List<@Nullable Object> firsts = new ArrayList<>();
        for (int at = 0; at < all.size(); at += width) firsts.add(all.get(at));
        return firsts;
    }

    /** For each given element, the old one that it leaves unchanged. */
    private int[] match(HeapType type, List<?> given, List<?> old) {
        int[] sources = new int[given.size()];
        boolean[] isTaken = new boolean[old.size()];
        for (int at = 0, next = 0; at < sources.length; at++) {
            sources[at] = NEW;
            // Most are in their old order.
            for (int step = 0; step < old.size() && sources[at] == NEW; step++) {
                int candidate = (next + step) % old.size();
                if (!isTaken[candidate] && leavesUnchanged(type, given.get(at), old.get(candidate)))
                    sources[at] = candidate;
            }
            if (sources[at] == NEW) continue;
            isTaken[sources[at]] = true;
            next = sources[at] + 1;
        }
        if (!type.holdsRecords()) return sources;
        for (int gone : leftOver(sources, old.size()))
            for (int at = 0; at < sources.length; at++) {
                boolean mayBeIt = sources[at] == NEW
                        ? inherits(type, given.get(at), old.get(gone))
                        : leavesUnchanged(type, given.get(at), old.get(gone))
                                && !areSame(type, old.get(sources[at]), old.get(gone));
                if (mayBeIt) throw wouldLose();
            }
        return sources;
    }

    private static int[] leftOver(int[] sources, int count) {
        boolean[] isTaken = new boolean[count];
        for (int source : sources) if (source != NEW) isTaken[source] = true;
        return IntStream.range(0, count).filter(at -> !isTaken[at]).toArray();
    }

    private static WrongTypeException wouldLose() {
        return new WrongTypeException("an element that was changed or replaced has components which this write leaves"
                + " out, and so would lose. Give all of each element's components");
    }

    boolean leavesUnchanged(HeapType type, @Nullable Object given, @Nullable Object old) {
        try {
            return areSame(type, over(type, given, old), old);
        } catch (WrongTypeException changesAnElement) {
            return false;
        }
    }

    private boolean inherits(HeapType type, @Nullable Object given, @Nullable Object old) {
        return !areSame(type, over(type, given, old), over(type, given, null));
    }

    private boolean areSame(HeapType type, @Nullable Object one, @Nullable Object other) {
        return Objects.equals(look(type, one), look(type, other));
    }

    /** Something that is equal for two plain values if they read the same. */
    private @Nullable Object look(HeapType type, @Nullable Object stored) {
        if (type.form() == HeapType.Form.OPTIONAL) return stored == null ? null : look(type.elementAt(0), stored);
        Object plain = stored == null ? type.absent() : stored;
        if (plain instanceof byte[] bytes) return ByteBuffer.wrap(bytes);
        if (!(plain instanceof List<?> list)) return plain;
        List<@Nullable Object> looks = new ArrayList<>();
        if (!type.isCollection()) {
            List<?> components = type.componentsIn(list);
            for (HeapType own : typesOf(type.recordIn(list)))
                looks.add(look(own, looks.size() < components.size() ? components.get(looks.size()) : own.empty()));
            for (int at = looks.size(); at < components.size(); at++)
                if (components.get(at) != null) looks.add(Map.entry(at, Structure.lookOfAny(components.get(at))));
            return List.of(type.recordIn(list), looks);
        }
        for (Object each : list) looks.add(look(type.elementAt(looks.size()), each));
        if (type.form() != HeapType.Form.MAP) return type.form() == HeapType.Form.SET ? new HashSet<>(looks) : looks;
        Map<@Nullable Object, @Nullable Object> entries = new HashMap<>();
        for (int at = 0; at < looks.size(); at += 2) entries.put(looks.get(at), looks.get(at + 1));
        return entries;
    }

    /** Whether it holds a record with components that were declared after this reading. */
    private boolean hasUnknownComponents(HeapType type, @Nullable Object plain) {
        if (!type.holdsRecords() || !(plain instanceof List<?> list)) return false;
        if (type.form() == HeapType.Form.OPTIONAL) return hasUnknownComponents(type.elementAt(0), plain);
        if (type.isCollection())
            return IntStream.range(0, list.size())
                    .anyMatch(at -> hasUnknownComponents(type.elementAt(at), list.get(at)));
        List<?> components = type.componentsIn(list);
        List<HeapType> known = typesOf(type.recordIn(list));
        return components.size() > known.size()
                || IntStream.range(0, components.size())
                        .anyMatch(at -> hasUnknownComponents(known.get(at), components.get(at)));
    }

    private List<HeapType> typesOf(String record) {
        HeapTypes.Declared declared = types.named(record);
        return declared == null ? List.of() : declared.types();
    }
}
