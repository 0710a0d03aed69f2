package io.driftwood.client.typed;

import static io.driftwood.client.typed.RecordShape.nameOf;

import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ValueType} of each component of one record. */
final class ValueTypes {
    private final Map<Type, ValueType> coded = new HashMap<>();

    ValueTypes(Class<?> record) throws ReflectiveOperationException {
        Codecs codecs = record.getAnnotation(Codecs.class);
        if (codecs == null) return;
        for (Class<? extends Codec<?>> codec : codecs.value()) {
            Constructor<? extends Codec<?>> constructor;
            try {
                constructor = codec.getDeclaredConstructor();
            } catch (NoSuchMethodException e) {
                throw new DeclarationException(codec.getName() + " needs a constructor without arguments");
            }
            constructor.setAccessible(true);
            Type type = typeCodedBy(codec);
            Type raw = type instanceof ParameterizedType generic ? generic.getRawType() : type;
            if (raw == Handle.class || raw == Ref.class)
                throw new DeclarationException(
                        codec.getName() + " cannot store a handle, since the collector would not see it");
            coded.put(type, coded(type, constructor.newInstance()));
        }
    }

    private static Type typeCodedBy(Class<?> codec) {
        for (Type implemented : codec.getGenericInterfaces()) {
            if (implemented instanceof ParameterizedType generic && generic.getRawType() == Codec.class)
                return generic.getActualTypeArguments()[0];
        }
        throw new DeclarationException(codec.getName() + " must itself say what it stores, by implementing Codec<T>");
    }

    private static <T> ValueType coded(Type type, Codec<T> codec) {
        String name = type instanceof Class<?> named ? nameOf(named) : type.getTypeName();
        CodedValues<T> values = new CodedValues<>(codec);
        return ValueType.simple(
                        "coded " + name.replaceAll("[^\\w.$/-]", "_"),
                        Object.class,
                        value -> values.flatten((T) value),
                        plain -> values.restore((byte[]) plain))
                .with(values);
    }

    /** @param label the component, for what is thrown */
    ValueType of(Type type, String label) {
        ValueType found = coded.get(type);
        if (found == null && type instanceof Class<?> named) found = ofClass(named, label);
        if (found == null && type instanceof ParameterizedType generic) found = ofGeneric(generic, label);
        if (found != null) return found;
        throw new DeclarationException(label + " has the type " + type.getTypeName() + ", which the heap cannot store."
                + " Use a record, a List, Set or Map, or name a Codec for it in the record's @Codecs");
    }

    private static @Nullable ValueType ofClass(Class<?> type, String label) {
        if (List.of(Handle.class, Optional.class, List.class, Set.class, Map.class)
                .contains(type))
            throw new DeclarationException(label + " must say what its " + type.getSimpleName() + " is of");
        if (type.isEnum()) return ofEnum(type);
        if (type.isRecord()) return ofRecord(type);
        ValueType simple = SimpleTypes.of(type);
        return simple == null && type.isInterface() && type.isSealed() ? ofSealed(type) : simple;
    }

    private @Nullable ValueType ofGeneric(ParameterizedType type, String label) {
        Type raw = type.getRawType();
        Type[] arguments = type.getActualTypeArguments();
        if (raw == Handle.class) {
            if (!(arguments[0] instanceof Class<?> target))
                throw new DeclarationException(label + " must name what it points to, as Handle<Order> does");
            if (target.isEnum())
                throw new DeclarationException(label + " points to the enum " + target.getSimpleName()
                        + ", but only a record can be an object. Hold the enum itself, without a Handle");
            return ofHandle(target);
        }
        if (raw == Optional.class) return ofOptional(of(arguments[0], label), label);
        if (raw == List.class) return ofCollection("List", of(arguments[0], label), Collections::unmodifiableList);
        if (raw == Set.class)
            return ofCollection(
                    "Set", of(arguments[0], label), all -> Collections.unmodifiableSet(new LinkedHashSet<>(all)));
        return raw == Map.class ? ofMap(of(arguments[0], label), of(arguments[1], label)) : null;
    }

    private static ValueType ofHandle(Class<?> target) {
        return new ValueType(
                "Handle<" + nameOf(target) + ">",
                null,
                List.of(target),
                Structure.Plain.VALUE,
                (value, depth) -> ((Handle<?>) value).ref(),
                plain -> Handle.of(target, (Ref) plain));
    }

    /** By name, so that constants can be added and reordered. */
    private static ValueType ofEnum(Class<?> type) {
        Map<Object, String> names = new HashMap<>();
        Map<String, Object> constants = constantsOf(type);
        constants.forEach((name, constant) -> names.put(constant, name));
        return new ValueType(
                "enum " + nameOf(type),
                null,
                List.of(type),
                Structure.Plain.VALUE,
                (value, depth) -> names.get(type.cast(value)),
                plain -> named(constants, plain, type));
    }

    /** By what the heap calls them. */
    static Map<String, Object> constantsOf(Class<?> type) {
        Map<String, Object> constants = new LinkedHashMap<>();
        for (Object constant : type.getEnumConstants()) {
            String own = ((Enum<?>) constant).name();
            String name = Arrays.stream(type.getFields())
                    .filter(field -> field.getName().equals(own))
                    .map(field -> nameOf(field, own))
                    .findAny()
                    .orElse(own);
            if (constants.put(name, constant) != null)
                throw new DeclarationException(type.getName() + " has two constants called " + name);
        }
        return constants;
    }

    private static <T> T named(Map<String, T> choices, @Nullable Object name, Class<?> type) {
        T choice = choices.get((String) name);
        if (choice != null) return choice;
        throw new WrongTypeException("it holds " + name + ", which this program's " + type.getSimpleName() + " lacks");
    }

    /** Its shape is looked up only when it is used, since a record may hold others of its own type. */
    private static ValueType ofRecord(Class<?> type) {
        return new ValueType(
                "record " + nameOf(type),
                null,
                List.of(type),
                componentsOf(type),
                (value, depth) -> RecordShape.of(type).flatten(value, depth),
                plain -> RecordShape.of(type).restore((List<?>) plain));
    }

    private static Components componentsOf(Class<?> type) {
        return new Components(nameOf(type), () -> RecordShape.of(type).known);
    }

    /** The record's name, and then the record. */
    private static ValueType ofSealed(Class<?> type) {
        Map<String, Class<?>> records = new HashMap<>();
        leavesOf(type).forEach(leaf -> records.put(nameOf(leaf), leaf));
        Map<String, Components> structures = new HashMap<>();
        records.forEach((name, leaf) -> structures.put(name, componentsOf(leaf)));
        return new ValueType(
                "sealed " + nameOf(type),
                null,
                List.of(type),
                new Choice(HeapType.of(HeapType.Form.SEALED, nameOf(type)), structures),
                (value, depth) -> Arrays.asList(
                        nameOf(value.getClass()), ofRecord(value.getClass()).flatten(value, depth + 1)),
                plain -> {
                    List<?> pair = (List<?>) plain;
                    return RecordShape.of(named(records, pair.get(0), type)).restore((List<?>) pair.get(1));
                });
    }

    /** The names that a value of an enum or a sealed interface is stored under. */
    static List<String> alternativesOf(Class<?> type) {
        return type.isEnum()
                ? List.copyOf(constantsOf(type).keySet())
                : leavesOf(type).map(leaf -> nameOf(leaf)).distinct().toList();
    }

    static Stream<Class<?>> leavesOf(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(ValueTypes::leavesOf)
                : Stream.of(type);
    }

    /** An empty one is a plain null. */
    private static ValueType ofOptional(ValueType content, String label) {
        if (content.declaration().startsWith("Optional<"))
            throw new DeclarationException(label + " is an Optional of an Optional, which the heap cannot store");
        return new ValueType(
                "Optional<" + content.declaration() + ">",
                Optional.empty(),
                content.leadsTo(),
                content.structure(),
                (value, depth) -> ((Optional<?>) value)
                        .map(present -> content.flatten(present, depth))
                        .orElse(null),
                plain -> Optional.ofNullable(content.restore(plain)));
    }

    private static ValueType ofCollection(
            String name, ValueType element, Function<List<@Nullable Object>, Object> collect) {
        return new ValueType(
                name + "<" + element.declaration() + ">",
                collect.apply(List.of()),
                element.leadsTo(),
                new Entries(element.structure(), null, name.equals("List")),
                (value, depth) -> {
                    List<@Nullable Object> plain = new ArrayList<>();
                    for (Object each : (Collection<?>) value) plain.add(element.flatten(each, depth + 1));
                    return plain;
                },
                plain -> {
                    List<@Nullable Object> values = new ArrayList<>();
                    for (Object each : (List<?>) plain) values.add(element.restore(each));
                    return collect.apply(values);
                });
    }

    /** Keys and values take turns in one list. */
    private static ValueType ofMap(ValueType keys, ValueType values) {
        return new ValueType(
                "Map<" + keys.declaration() + "," + values.declaration() + ">",
                Collections.emptyMap(),
                Stream.concat(keys.leadsTo().stream(), values.leadsTo().stream())
                        .toList(),
                new Entries(keys.structure(), values.structure(), false),
                (map, depth) -> {
                    List<@Nullable Object> plain = new ArrayList<>();
                    ((Map<?, ?>) map).forEach((key, value) -> {
                        plain.add(keys.flatten(key, depth + 1));
                        plain.add(values.flatten(value, depth + 1));
                    });
                    return plain;
                },
                plain -> {
                    List<?> turns = (List<?>) plain;
                    Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
                    for (int i = 0; i < turns.size(); i += 2)
                        map.put(keys.restore(turns.get(i)), values.restore(turns.get(i + 1)));
                    return Collections.unmodifiableMap(map);
                });
    }
}
