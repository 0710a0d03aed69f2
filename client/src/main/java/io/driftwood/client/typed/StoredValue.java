package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * For collections: a component of a {@link StoredRecord}, or an element of one. An {@code Optional} stands for its content. Each method
 * throws {@link DeclarationException} if the heap has declared it with another kind of type.
 */
public final class StoredValue {
    static final String OPTIONAL = "Optional<";
    private static final String RECORD = "record ";
    private static final String SEALED = "sealed ";
    private static final String ENTRY = "Entry<";

    /** Its keys are all the JDK's own classes. */
    private static final Map<Class<?>, List<ValueType>> BOXED_AND_NOT = new ConcurrentHashMap<>();

    /** What takes the place of a plain value that was never stored. */
    enum Blank {
        /** Its record was written before the component was added. */
        ADDED_LATER,
        /** It has only a type. */
        SPECIMEN
    }

    private final StoredRecord holder;
    private final String component;
    private final String type;
    private final @Nullable Object plain;
    private final boolean readsAsEmpty;
    private final boolean isSpecimen;
    private final StoredRecords.Lines lines;

    StoredValue(StoredRecord holder, String component, String type, @Nullable Object plain, StoredRecords.Lines lines) {
        boolean isOptional = type.startsWith(OPTIONAL);
        this.holder = holder;
        this.component = component;
        this.type = isOptional ? Component.argumentsOf(type).get(0) : type;
        this.plain = plain instanceof Blank ? null : plain;
        this.lines = lines;
        readsAsEmpty = plain == Blank.ADDED_LATER && !isOptional;
        isSpecimen = plain == Blank.SPECIMEN;
    }

    /**
     * A value that holds no others. A number may be of any width.
     *
     * @param boxed a class, and no primitive
     * @throws WrongTypeException if it is a whole number that does not fit
     */
    public @Nullable Object simple(Class<?> boxed) {
        List<ValueType> forms = BOXED_AND_NOT.computeIfAbsent(boxed, StoredValue::boxedAndNot);
        for (ValueType wanted : forms) if (type.equals(wanted.declaration())) return as(wanted);
        for (ValueType wanted : forms) if (SimpleTypes.differOnlyInWidth(type, wanted.declaration())) return as(wanted);
        throw isNo(boxed.getSimpleName());
    }

    private static List<ValueType> boxedAndNot(Class<?> boxed) {
        return Stream.of(boxed, MethodType.methodType(boxed).unwrap().returnType())
                .map(each -> requireNonNull(SimpleTypes.of(each)))
                .toList();
    }

    private @Nullable Object as(ValueType wanted) {
        return readsAsEmpty ? wanted.inOlderValue() : wanted.restore(plain);
    }

    /** What the heap calls the constant. */
    public @Nullable String constant(String ofEnum) {
        if (!type.equals("enum " + ofEnum)) throw isNo("enum " + ofEnum);
        return (String) plain;
    }

    public @Nullable Handle<?> handle() {
        if (!type.startsWith("Handle<")) throw isNo("Handle");
        return Handle.ofNullable(Object.class, (Ref) plain);
    }

    /** Of a list or a set, or the entries of a map, which are records of a {@code key} and a {@code value}. */
    public List<StoredValue> elements() {
        boolean isMap = type.startsWith("Map<");
        if (!isMap && !type.startsWith("List<") && !type.startsWith("Set<")) throw isNo("a List, a Set or a Map");
        String element = isMap
                ? ENTRY + type.substring("Map<".length())
                : Component.argumentsOf(type).get(0);
        if (isSpecimen) return List.of(new StoredValue(holder, component + "[]", element, Blank.SPECIMEN, lines));
        List<?> all = plain == null ? List.of() : (List<?>) plain;
        List<StoredValue> elements = new ArrayList<>(all.size());
        String each = component + "[]";
        for (int at = 0; at < all.size(); at += isMap ? 2 : 1)
            elements.add(new StoredValue(holder, each, element, isMap ? all.subList(at, at + 2) : all.get(at), lines));
        return elements;
    }

    /** Whichever record it holds. */
    public @Nullable StoredRecord record() {
        if (type.startsWith(ENTRY)) {
            List<String> types = Component.argumentsOf(type);
            List<Component> both = Component.layOut(List.of(types.get(0) + " key", types.get(1) + " value"));
            return new StoredRecord(toString(), both, (List<?>) plain, lines);
        }
        if (!type.startsWith(RECORD) && !type.startsWith(SEALED)) throw isNo("a record");
        if (isSpecimen) return lines.specimen(Component.nameIn(type));
        if (!(plain instanceof List<?> stored)) return null;
        boolean isNamed = type.startsWith(SEALED) || stored instanceof OtherRecord;
        String name = isNamed ? (String) stored.get(0) : Component.nameIn(type);
        return new StoredRecord(name, lines.named(name), isNamed ? (List<?>) stored.get(1) : stored, lines);
    }

    /** Null also if that record is one of a sealed interface's, and this holds another of them. */
    public @Nullable StoredRecord record(String name) {
        if (!type.startsWith(SEALED) && !type.equals(RECORD + name)) throw isNo(RECORD + name);
        if (isSpecimen
                && type.startsWith(SEALED)
                && !lines.recordsOf(Component.nameIn(type)).contains(name)) throw isNo(RECORD + name);
        StoredRecord held = isSpecimen ? lines.specimen(name) : record();
        return held != null && held.toString().equals(name) ? held : null;
    }

    private DeclarationException isNo(String wanted) {
        if (type.startsWith("coded "))
            return new DeclarationException("only a Codec can read " + this
                    + ", and an index runs no code. Store the key in a component of its own");
        String advice = type.matches("(List|Set|Map)<.*") ? ". For its elements, write " + component + "[]" : "";
        return new DeclarationException(this + " has the type " + type + ", and not " + wanted + advice);
    }

    @Override
    public String toString() {
        return holder + "." + component;
    }
}
