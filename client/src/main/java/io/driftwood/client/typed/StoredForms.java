package io.driftwood.client.typed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A nested record is stored as its components alone, and a sealed interface's with its name. A component that is the one in some programs,
 * and the other in others, is stored as the heap first heard of it. This turns a program's plain values into that form, and back.
 */
final class StoredForms {
    private static final Pattern NESTED = Pattern.compile("(?:^|[<,])(record|sealed) ([^<,>]+)");

    static final Conversion NONE = (plain, isToStore) -> plain;

    interface Conversion {
        Object convert(Object plain, boolean isToStore);

        default @Nullable Object toStored(@Nullable Object own) {
            return own == null ? null : convert(own, true);
        }

        default @Nullable Object fromStored(@Nullable Object stored) {
            return stored == null ? null : convert(stored, false);
        }
    }

    /** By each record's name, and then by position. */
    private final Map<String, Map<Integer, Conversion>> conversions = new HashMap<>();

    /** @param fields those of every record of a schema, in the heap's {@link Spelling} */
    StoredForms(Map<Class<?>, List<String>> fields) {
        fields.forEach((type, inHeap) -> {
            Map<Integer, Conversion> byPosition = new HashMap<>();
            for (RecordShape.Member member : RecordShape.of(type).members) {
                String stored = Component.typeIn(inHeap.get(member.position()));
                byPosition.put(
                        member.position(),
                        of(
                                member.type().structure(),
                                NESTED.matcher(stored).results().iterator()));
            }
            conversions.put(RecordShape.nameOf(type), byPosition);
        });
    }

    /** What this program does not know of stays as it was stored. */
    Conversion of(String record, int position) {
        return Objects.requireNonNull(conversions.get(record)).getOrDefault(position, NONE);
    }

    private Conversion of(Structure structure, Iterator<MatchResult> inHeap) {
        if (structure instanceof Components record)
            return ofRecord(Set.of(record.name()), record.name(), unnamedIn(inHeap.next()));
        if (structure instanceof Choice choice)
            return ofRecord(choice.records().keySet(), null, unnamedIn(inHeap.next()));
        if (!(structure instanceof Entries entries)) return NONE;
        Conversion keys = of(entries.keys(), inHeap);
        Conversion values = entries.values() == null ? keys : of(entries.values(), inHeap);
        if (keys == NONE && values == NONE) return NONE;
        return (plain, isToStore) -> convertAll(plain, index -> index % 2 == 0 ? keys : values, isToStore);
    }

    /** The record that goes without its name, if one does. */
    private static @Nullable String unnamedIn(MatchResult declared) {
        return declared.group(1).equals("record") ? declared.group(2) : null;
    }

    private Conversion ofRecord(Set<String> known, @Nullable String unnamedHere, @Nullable String unnamedInHeap) {
        return (plain, isToStore) -> {
            String from = isToStore ? unnamedHere : unnamedInHeap;
            String to = isToStore ? unnamedInHeap : unnamedHere;
            List<?> pair = from == null || plain instanceof OtherRecord ? (List<?>) plain : List.of(from, plain);
            String name = (String) pair.get(0);
            Object components =
                    known.contains(name) ? convertAll(pair.get(1), at -> of(name, at), isToStore) : pair.get(1);
            if (to == null) return List.of(name, components);
            if (to.equals(name)) return components;
            return new OtherRecord(List.of(name, components));
        };
    }

    private static List<?> convertAll(Object list, IntFunction<Conversion> at, boolean isToStore) {
        List<@Nullable Object> converted = new ArrayList<>();
        for (Object each : (List<?>) list)
            converted.add(each == null ? null : at.apply(converted.size()).convert(each, isToStore));
        return converted;
    }
}
