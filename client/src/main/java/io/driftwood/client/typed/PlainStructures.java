package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.typed.HeapTypes.Declared;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link Structure}s of one reading of the heap's declarations, for writers that have no classes. All threads share it. */
final class PlainStructures {
    private final HeapTypes types;
    private final Map<HeapType, Structure> byType = new ConcurrentHashMap<>();
    private final Map<Integer, KnownRecord> byNumber = new ConcurrentHashMap<>();

    PlainStructures(HeapTypes types) {
        this.types = types;
    }

    Structure of(HeapType type) {
        Structure known = byType.get(type);
        if (known != null) return known;
        Structure made = switch (type.form()) {
            case SIMPLE -> ofSimple(type);
            case OPTIONAL -> of(type.elementAt(0));
            case LIST, SET -> new Entries(of(type.elementAt(0)), null, type.form() == HeapType.Form.LIST);
            case MAP -> new Entries(of(type.elementAt(0)), of(type.elementAt(1)), false);
            case RECORD, SEALED -> ofPlace(type);
            case ENUM, HANDLE, KEY_RECORD -> Structure.Plain.VALUE;
        };
        byType.put(type, made);
        return made;
    }

    /** A tool sees all of a number's digits, so it has none to inherit. */
    private static Structure ofSimple(HeapType type) {
        Structure own = type.simple().structure();
        return own instanceof Structure.Rounded ? Structure.Plain.VALUE : own;
    }

    private Structure ofPlace(HeapType type) {
        Map<String, Components> records = new HashMap<>();
        for (String name : types.recordsFor(type.name())) {
            Declared record = requireNonNull(types.named(name));
            records.put(name, new Components(name, () -> of(record)));
        }
        return new Choice(type, records);
    }

    KnownRecord of(Declared record) {
        // A caller may have kept a record from an earlier reading.
        if (types.numbered(record.number()) != record) return describe(record);
        return byNumber.computeIfAbsent(record.number(), same -> describe(record));
    }

    private KnownRecord describe(Declared record) {
        List<KnownRecord.Member> members = new ArrayList<>();
        for (HeapType type : record.types()) {
            int at = members.size();
            members.add(new KnownRecord.Member(
                    record.components().get(at).name(),
                    type.spelled(),
                    type.isRounded(),
                    at,
                    of(type),
                    type.absent(),
                    type.empty(),
                    record.retired().contains(at)));
        }
        return new KnownRecord(record.name(), record.name(), members.size(), record.original(), members, List.of());
    }

    List<?> withoutRepeats(HeapType collection, List<?> plain) {
        List<?> distinct = ((Entries) of(collection)).withoutRepeats(plain);
        // To a program, two arrays are never equal.
        return distinct != plain && mayHoldArray(collection.elementAt(0), new HashSet<>()) ? plain : distinct;
    }

    private boolean mayHoldArray(HeapType type, Set<String> met) {
        if (type.form() == HeapType.Form.SIMPLE) return type.name().equals("byte[]") && !type.isCoded();
        if (type.form() != HeapType.Form.RECORD && type.form() != HeapType.Form.SEALED)
            return type.arguments().stream().anyMatch(each -> mayHoldArray(each, met));
        for (String name : types.recordsFor(type.name()))
            if (met.add(name)
                    && requireNonNull(types.named(name)).types().stream().anyMatch(each -> mayHoldArray(each, met)))
                return true;
        return false;
    }
}
