package io.driftwood.admin.json;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Component;
import io.driftwood.client.typed.HeapType;
import io.driftwood.client.typed.HeapTypes;
import io.driftwood.client.typed.HeapTypes.Declared;
import io.driftwood.client.typed.Naming;
import io.driftwood.client.typed.PlainField;
import io.driftwood.client.typed.PlainRecord;
import io.driftwood.wire.Limit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes records, keys and plain values of {@link Json#TREES trees of JSON}. What is not of its type is a {@link BadArgumentException}, which
 * says where in the tree it is.
 *
 * @param isWidened whether programs have widened numbers of whose width the heap has no note
 * @param marksBytes whether they come as {@code {"@bytes": Base64}}. A program has both bytes and strings, and must not get one for the other
 */
public record ValueReader(KnownTypes known, boolean isWidened, boolean marksBytes, Handles handles) {
    private static final String BYTES = "@bytes";

    /** An object of the records that a writer knows of, each with an array of the components that it knows. See {@link Naming}. */
    private static final String KNOWS = "@knows";

    private static final String CARRIED = "@carried";
    private static final String PUT_BACK = "@putBack";
    private static final String READ_AT = "@readAt";
    private static final String READ_AS = "@readAs";
    private static final Set<String> MARKS = Set.of(Json.TYPE, KNOWS, CARRIED, PUT_BACK, READ_AT, READ_AS);

    private static final int MAX_SHOWN_CHARS = 60;

    /** Finds the handle that something stands for. */
    public interface Handles {
        /** @param target what it is declared to point to */
        Ref find(Object json, String target);
    }

    /** @param place a record, a sealed interface, or {@link HeapType#ANY} */
    public PlainRecord record(String what, String place, @Nullable Object json) {
        return reading(what, pass -> pass.record(place, json));
    }

    /** As a {@link PlainRecord} takes it. */
    public @Nullable Object value(PlainField field, @Nullable Object json) {
        Declared record = field.record();
        return reading(record.components().get(field.position()).name(), pass -> {
                    Declared latest = Objects.requireNonNullElse(pass.types.numbered(record.number()), record);
                    return Collections.singletonList(pass.value(latest.types().get(field.position()), json));
                })
                .getFirst();
    }

    public Object key(HeapType type, @Nullable Object json) {
        return reading("key", pass -> pass.key(type, json, Use.KEY));
    }

    /** A key to search by. Of a record's, it may be a list of the first parts, or the first alone. */
    public @Nullable Object bound(HeapType type, @Nullable Object json) {
        return json == null ? null : reading("key", pass -> pass.key(type, json, Use.BOUND));
    }

    /** By its whole name, or by an ending that only it has. */
    public Declared recordNamed(String name) {
        return reading("type", pass -> pass.named(HeapType.ANY, name));
    }

    /** It may fail only because some program has declared more since the types were read. */
    private <T> T reading(String what, Function<Pass, T> read) {
        try {
            Pass first = new Pass(known.current());
            T value = read.apply(first);
            if (!first.mayHaveRounded || known.isRecent() || known.readAgain() == first.types) return value;
            throw new Mistake("a number may have been widened", true);
        } catch (Mistake perhaps) {
            try {
                if (!perhaps.mayBeNews) throw perhaps;
                return read.apply(new Pass(known.readAgain()));
            } catch (Mistake mistake) {
                throw new BadArgumentException(what + mistake.path + ": " + mistake.getMessage());
            }
        }
    }

    private static @Nullable Object bytesIn(@Nullable Object json) {
        return json instanceof Map<?, ?> members ? members.get(BYTES) : null;
    }

    static String shown(@Nullable Object json) {
        if (bytesIn(json) != null) return "bytes";
        if (json instanceof Map || json instanceof List) return json instanceof Map ? "an object" : "an array";
        String text = json instanceof String ? "\"" + json + "\"" : String.valueOf(json);
        return text.length() <= MAX_SHOWN_CHARS ? text : text.substring(0, MAX_SHOWN_CHARS) + "...";
    }

    private enum Use {
        KEY,
        BOUND
    }

    private static final class Mistake extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final boolean mayBeNews;
        private String path = "";

        Mistake(String message, boolean mayBeNews) {
            super(message);
            this.mayBeNews = mayBeNews;
        }

        static Mistake expected(String what, @Nullable Object found) {
            return new Mistake("expected " + what + ", but found " + shown(found), false);
        }

        static Mistake unknown(String what, Collection<String> choices) {
            return new Mistake(what + ", only " + (choices.isEmpty() ? "none" : String.join(", ", choices)), true);
        }

        Mistake inside(Object step) {
            path = (step instanceof Integer ? "[" + step + "]" : "." + step) + path;
            return this;
        }
    }

    /** One walk through a tree, by one reading of the declarations. */
    private final class Pass {
        /** Of records. It only spares the stack: the exact limit is checked when the value is encoded. */
        private static final int MAX_DEPTH = 2 * Limit.VALUE_DEPTH.max();

        private final HeapTypes types;
        private boolean mayHaveRounded;

        /** Within a carried component. Its numbers were stored, so the type is as wide as they are. */
        private boolean isCarried;

        private int depth;

        Pass(HeapTypes types) {
            this.types = types;
        }

        PlainRecord record(String place, @Nullable Object json) {
            if (!(json instanceof Map<?, ?> members)) throw Mistake.expected("an object", json);
            Declared record = members.containsKey(Json.TYPE) ? named(place, members.get(Json.TYPE)) : only(place);
            if (++depth > MAX_DEPTH) throw new Mistake(Limit.VALUE_DEPTH.reached(), false);
            List<@Nullable Object> values =
                    new ArrayList<>(Collections.nCopies(record.types().size(), PlainRecord.LEFT_OUT));
            Set<String> carried = carriedIn(members);
            boolean isAllCarried = isCarried;
            members.forEach((name, member) -> {
                if (MARKS.contains(name)) return;
                int at = record.positionOf((String) name);
                if (at < 0)
                    throw Mistake.unknown(
                            record.name() + " has no component called " + shown(name),
                            record.components().stream().map(Component::name).toList());
                isCarried = isAllCarried || carried.contains(name);
                values.set(at, within(name, record.types().get(at), member));
            });
            isCarried = true;
            PlainRecord.Reading reading = carried.isEmpty() ? null : readingIn(place, members);
            isCarried = isAllCarried;
            depth--;
            var naming =
                    new Naming(members.containsKey(Json.TYPE), knownIn(members.get(KNOWS)), carried, returnIn(members));
            return new PlainRecord(types, record, naming, values, reading);
        }

        private PlainRecord.@Nullable Reading readingIn(String place, Map<?, ?> members) {
            if (!(members.get(READ_AT) instanceof Number at)) return null;
            Object as = members.get(READ_AS);
            return new PlainRecord.Reading(at.longValue(), as == null ? null : record(place, as));
        }

        private Naming.Return returnIn(Map<?, ?> members) {
            if (!members.containsKey(PUT_BACK)) return Naming.Return.NONE;
            return "unchanged".equals(members.get(PUT_BACK)) ? Naming.Return.UNCHANGED : Naming.Return.CHANGED;
        }

        private Set<String> carriedIn(Map<?, ?> members) {
            Object json = members.get(CARRIED);
            if (json == null) return Set.of();
            if (!marksBytes) throw new Mistake("only a program can say what it carries", false);
            if (!(json instanceof List<?> names)
                    || !members.containsKey(Json.TYPE)
                    || !names.stream().allMatch(name -> members.containsKey(name) && !MARKS.contains(name)))
                throw Mistake.expected("an array of a named record's components", json)
                        .inside(CARRIED);
            return names.stream().map(String::valueOf).collect(Collectors.toSet());
        }

        private static @Nullable Map<String, Set<String>> knownIn(@Nullable Object json) {
            if (json == null) return null;
            if (!(json instanceof Map<?, ?> records))
                throw Mistake.expected("an object", json).inside(KNOWS);
            Map<String, Set<String>> known = new HashMap<>();
            records.forEach((name, components) -> {
                if (!(components instanceof List<?> names))
                    throw Mistake.expected("an array", components).inside(KNOWS);
                known.put((String) name, names.stream().map(String::valueOf).collect(Collectors.toSet()));
            });
            return known;
        }

        private Declared only(String place) {
            Declared record = types.named(place);
            if (record != null) return record;
            throw new Mistake(
                    "say which record it is, with a member \"" + Json.TYPE + "\": "
                            + String.join(", ", types.recordsFor(place)),
                    true);
        }

        Declared named(String place, @Nullable Object json) {
            if (!(json instanceof String name)) throw Mistake.expected("a record's name", json);
            Set<String> choices = types.recordsFor(place);
            List<String> meant = choices.contains(name)
                    ? List.of(name)
                    : choices.stream().filter(each -> Json.isNameOf(name, each)).toList();
            if (meant.size() > 1) throw new Mistake(shown(name) + " may be " + String.join(" or ", meant), false);
            if (meant.isEmpty()) throw Mistake.unknown("no record called " + shown(name) + " can be here", choices);
            return only(meant.getFirst());
        }

        private @Nullable Object within(Object step, HeapType type, @Nullable Object json) {
            try {
                return value(type, json);
            } catch (Mistake mistake) {
                throw mistake.inside(step);
            }
        }

        @Nullable
        Object value(HeapType type, @Nullable Object json) {
            if (json == null) {
                if (type.absent() == null) return null;
                throw Mistake.expected(
                        type.isCollection()
                                ? "a " + type.name() + ", which may be empty"
                                : "a value of type " + type.name(),
                        null);
            }
            return switch (type.form()) {
                case SIMPLE -> {
                    mayHaveRounded |= type.isRounded();
                    yield simple(type, json, isWidened || isCarried);
                }
                case ENUM -> constant(type, json);
                case HANDLE -> explained(() -> handles.find(json, type.name()));
                case RECORD, SEALED -> record(type.name(), json);
                case OPTIONAL -> value(type.elementAt(0), json);
                case LIST, SET -> elements(type, json);
                case MAP -> entries(type, json);
                case KEY_RECORD -> key(type, json, Use.KEY);
            };
        }

        private Object simple(HeapType type, Object json, boolean mayBeWider) {
            Object bare = marksBytes && type.name().equals("byte[]") ? bytesIn(json) : json;
            if (bare == null) throw Mistake.expected("bytes", json);
            try {
                return SimpleValues.plain(type, bare, mayBeWider);
            } catch (BadArgumentException e) {
                // A program may have widened it since.
                throw new Mistake(String.valueOf(e.getMessage()), true);
            }
        }

        private Object explained(Supplier<Object> read) {
            try {
                return read.get();
            } catch (BadArgumentException e) {
                throw new Mistake(String.valueOf(e.getMessage()), false);
            }
        }

        /** Converted data does not say which enum a key is of. */
        private String constant(HeapType type, Object json) {
            if (!(json instanceof String name)) throw Mistake.expected("a constant of " + type.name(), json);
            if (type.name().isEmpty() || types.constantsOf(type.name()).contains(name)) return name;
            throw Mistake.unknown(type.name() + " has no constant " + shown(name), types.constantsOf(type.name()));
        }

        private List<?> elements(HeapType type, Object json) {
            if (!(json instanceof List<?> given)) throw Mistake.expected("an array", json);
            List<@Nullable Object> plain = new ArrayList<>(given.size());
            for (Object each : given) plain.add(within(plain.size(), type.elementAt(plain.size()), each));
            return plain;
        }

        private List<?> entries(HeapType type, Object json) {
            List<@Nullable Object> turns = new ArrayList<>();
            if (json instanceof Map<?, ?> members) {
                members.forEach((name, value) -> {
                    turns.add(within(name, type.elementAt(0), name));
                    turns.add(within(name, type.elementAt(1), value));
                });
                return turns;
            }
            if (!(json instanceof List<?> pairs)) throw Mistake.expected("an object, or an array of pairs", json);
            for (Object each : pairs) {
                int at = turns.size() / 2;
                if (!(each instanceof List<?> pair) || pair.size() != 2)
                    throw Mistake.expected("an array of a key and a value", each)
                            .inside(at);
                for (Object half : pair) turns.add(within(at, type.elementAt(turns.size()), half));
            }
            return turns;
        }

        Object key(HeapType type, @Nullable Object json, Use use) {
            if (json == null) throw new Mistake("neither a key nor any part of one can be null or missing", false);
            return switch (type.form()) {
                case SIMPLE -> simple(type, json, false);
                case ENUM -> constant(type, json);
                case HANDLE -> explained(() -> handles.find(json, type.name()));
                default -> keyParts(type, json, use);
            };
        }

        private List<Object> keyParts(HeapType type, Object json, Use use) {
            List<String> names = type.parts();
            List<?> given = json instanceof List<?> list ? list : List.of(json);
            if (json instanceof Map<?, ?> members) {
                for (Object name : members.keySet())
                    if (!names.contains(name)) throw Mistake.unknown("it has no part called " + shown(name), names);
                given = names.stream().limit(members.size()).map(members::get).toList();
            }
            if (given.size() > names.size() || (use == Use.KEY && given.size() < names.size()))
                throw new Mistake("its parts are " + String.join(", ", names) + ", but it has " + given.size(), false);
            List<Object> parts = new ArrayList<>();
            for (Object part : given) {
                int at = parts.size();
                try {
                    parts.add(key(type.elementAt(at), part, at + 1 == given.size() ? use : Use.KEY));
                } catch (Mistake mistake) {
                    throw mistake.inside(names.get(at));
                }
            }
            return parts;
        }
    }
}
