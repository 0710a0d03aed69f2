package io.driftwood.system;

import static java.util.stream.Collectors.joining;

import io.driftwood.wire.Coded;
import io.driftwood.wire.LoneDeaths;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.Writer;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One entry of golden/codes.txt or golden/records.txt: what an enum's constants are written as, or what a record is
 * written as when each of its fields has a value of its own.
 */
record Specimen(String name, Map<String, String> values, String bytes) {
    private static final HexFormat HEX = HexFormat.of();

    static Specimen ofEnum(Class<?> type) {
        Map<String, String> codes = new LinkedHashMap<>();
        Writer out = new Writer();
        Stream.of(type.getEnumConstants())
                .map(Coded.class::cast)
                .sorted(Comparator.comparingInt(Coded::code))
                .forEach(constant -> {
                    codes.put(((Enum<?>) constant).name(), Integer.toString(constant.code()));
                    out.code(constant);
                });
        return new Specimen(nameOf(type), codes, HEX.formatHex(out.toArray()));
    }

    /** Null unless the record has a {@code write(Writer)}. If it has a {@code read(Reader)}, the two must agree. */
    static @Nullable Specimen ofRecord(Class<?> type) throws ReflectiveOperationException {
        Method write = method(type, "write", Writer.class);
        if (write == null) return null;
        Filler filler = new Filler();
        Object record = filler.make(type, "");
        Method kind = method(type, "type");
        if (kind != null && kind.invoke(record) instanceof Coded coded) filler.values.put("(type)", "" + coded.code());
        byte[] bytes = written(write, record);
        Method read = method(type, "read", Reader.class);
        try {
            boolean canRead = read != null && Modifier.isStatic(read.getModifiers());
            if (read != null && canRead && !Arrays.equals(bytes, written(write, read.invoke(null, Reader.of(bytes)))))
                throw new AssertionError(nameOf(type) + " does not read what it writes");
        } catch (InvocationTargetException e) {
            // Some readers also judge the values, and these are made up.
            if (!(e.getCause() instanceof MalformedException)) throw e;
        }
        return new Specimen(nameOf(type), filler.values, HEX.formatHex(bytes));
    }

    private static byte[] written(Method write, Object record) throws ReflectiveOperationException {
        Writer out = new Writer();
        write.invoke(record, out);
        return out.toArray();
    }

    private static @Nullable Method method(Class<?> type, String name, Class<?>... parameters) {
        return Stream.concat(Stream.of(type), Stream.of(type.getInterfaces()))
                .flatMap(owner -> Stream.of(owner.getDeclaredMethods()))
                .filter(method ->
                        method.getName().equals(name) && Arrays.equals(method.getParameterTypes(), parameters))
                .filter(Method::trySetAccessible)
                .findFirst()
                .orElse(null);
    }

    /** Without its package, so that moving a class changes nothing. */
    private static String nameOf(Class<?> type) {
        return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
    }

    /** Whether the other could be this one after renaming: the bytes are the same, and no name has another's value. */
    boolean isKeptBy(Specimen other) {
        return bytes.equals(other.bytes)
                && List.copyOf(values.values()).equals(List.copyOf(other.values.values()))
                && values.entrySet().stream()
                        .allMatch(
                                old -> old.getValue().equals(other.values.getOrDefault(old.getKey(), old.getValue())));
    }

    String format() {
        return values.entrySet().stream()
                .map(value -> "    " + value.getKey() + " = " + value.getValue() + "\n")
                .collect(joining("", name + "\n", "    bytes:" + bytes + "\n"));
    }

    static Specimen parse(String text) {
        List<String> lines = text.strip().lines().map(String::strip).toList();
        Map<String, String> values = new LinkedHashMap<>();
        for (String line : lines.subList(1, lines.size() - 1)) {
            String[] sides = line.split(" = ", 2);
            values.put(sides[0], sides[1]);
        }
        return new Specimen(lines.getFirst(), values, lines.getLast().substring("bytes:".length()));
    }

    /** Counts upward through a record's fields, so that no two of them can be confused. */
    private static final class Filler {
        final Map<String, String> values = new LinkedHashMap<>();
        private int count;
        private boolean flag;

        Object make(Type generic, String path) throws ReflectiveOperationException {
            if (generic instanceof ParameterizedType list && list.getRawType() == List.class)
                return List.of(make(list.getActualTypeArguments()[0], path + "[0]"));
            if (generic instanceof ParameterizedType map && map.getRawType() == SortedMap.class)
                return new TreeMap<>(Map.of(
                        make(map.getActualTypeArguments()[0], path + ".key"),
                        make(map.getActualTypeArguments()[1], path + ".value")));
            if (!(generic instanceof Class<?> type)) throw new AssertionError("can't make up a " + generic);
            // These are pinned by themselves, so that the maps which lack them stay pinned as they were released.
            if (type == Salvages.class && !path.isEmpty()) return Salvages.NONE;
            if (type == LoneDeaths.class && !path.isEmpty()) return LoneDeaths.NONE;
            if (type.isRecord()) return makeRecord(type, path.isEmpty() ? "" : path + ".");
            if (type.isSealed() && type.isInterface()) return make(type.getPermittedSubclasses()[0], path);
            if (type == Reader.class) return Reader.of((byte[]) make(byte[].class, path));
            if (type.isArray()) {
                Object array = Array.newInstance(type.getComponentType(), 1);
                Array.set(array, 0, make(type.getComponentType(), path + "[0]"));
                return array;
            }
            Object value = makePlain(type);
            values.put(path, value instanceof Coded coded ? "code " + coded.code() : value.toString());
            return value;
        }

        private Object makeRecord(Class<?> type, String prefix) throws ReflectiveOperationException {
            List<Object> fields = new ArrayList<>();
            for (RecordComponent field : type.getRecordComponents())
                fields.add(make(field.getGenericType(), prefix + field.getName()));
            Constructor<?> canonical = type.getDeclaredConstructor(Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            canonical.setAccessible(true);
            return canonical.newInstance(fields.toArray());
        }

        private Object makePlain(Class<?> type) {
            if (type == boolean.class) {
                flag = !flag;
                return flag;
            }
            if (type.isEnum())
                return Stream.of(type.getEnumConstants())
                        .filter(constant -> ((Coded) constant).code() == 1)
                        .findFirst()
                        .orElseThrow();
            count++;
            if (type == byte.class) return (byte) count;
            if (type == int.class || type == Integer.class) return count;
            if (type == long.class || type == Long.class) return (long) count;
            if (type == double.class) return (double) count;
            if (type == String.class) return "s" + count;
            throw new AssertionError("can't make up a " + type.getName() + ": teach Specimen how");
        }
    }
}
