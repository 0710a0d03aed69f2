package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * For tools: the type of a component or a key, from the heap's words for it. Its values are {@link PlainValues plain}: a whole number or a
 * character is a {@code Long}, an enum's constant its name, a record the list of its components, and a map's keys and values take turns.
 *
 * @param name such as {@code long}, or that of the enum, the record, or what a handle points to
 * @param arguments what it holds
 * @param parts the names of those, for a key that is a record
 * @param isCoded whether a {@link Codec} has stored it. Tools see only its bytes
 * @param width how well that is known, for a number that can be widened
 *
 */
public record HeapType(
        Form form, String name, List<HeapType> arguments, List<String> parts, boolean isCoded, Width width) {
    /** The name of what may be any record. */
    public static final String ANY = Object.class.getName();

    /** What kind of type it is. */
    public enum Form {
        SIMPLE,
        ENUM,
        HANDLE,
        RECORD,
        SEALED,
        OPTIONAL,
        LIST,
        SET,
        MAP,
        KEY_RECORD
    }

    public HeapType(Form form, String name, List<HeapType> arguments, List<String> parts) {
        this(form, name, arguments, parts, false, Width.EXACT);
    }

    /** What the heap's {@link TypeNotes notes} say of a number. */
    public enum Width {
        /** Nothing that counts, so this is only its first type. */
        UNKNOWN,
        /** A program that has widened its record has it so, but another may have widened it before notes were kept. */
        LATEST,
        EXACT
    }

    /** Whether only the user can say how wide it is. */
    public boolean mayBeWider() {
        return width == Width.UNKNOWN;
    }

    /** A type that has no arguments. */
    public static HeapType of(Form form, String name) {
        return new HeapType(form, name, List.of(), List.of());
    }

    /** @param declared such as {@code Map<String,List<enum Side>>}. What a codec has stored is only bytes */
    public static HeapType parse(String declared) {
        return parse(declared, Width.UNKNOWN);
    }

    static HeapType parse(String declared, Width width) {
        if (declared.equals("Ref")) return of(Form.HANDLE, ANY);
        int open = declared.indexOf('<');
        if (open < 0) {
            if (declared.startsWith("enum ")) return of(Form.ENUM, Component.nameIn(declared));
            if (declared.startsWith("record ")) return of(Form.RECORD, Component.nameIn(declared));
            if (declared.startsWith("sealed ")) return of(Form.SEALED, Component.nameIn(declared));
            boolean isCoded = declared.startsWith("coded ");
            return new HeapType(
                    Form.SIMPLE,
                    isCoded ? "byte[]" : declared,
                    List.of(),
                    List.of(),
                    isCoded,
                    SimpleTypes.mayWiden(declared) ? width : Width.EXACT);
        }
        List<String> arguments = Component.argumentsOf(declared);
        String name = declared.substring(0, open);
        Form form = Form.valueOf(name.toUpperCase(Locale.ROOT));
        if (form == Form.HANDLE) return of(form, arguments.get(0));
        return new HeapType(
                form, name, arguments.stream().map(each -> parse(each, width)).toList(), List.of());
    }

    /** Of the element at this place in a collection's plain value. */
    public HeapType elementAt(int index) {
        return arguments.get(index % arguments.size());
    }

    public boolean isCollection() {
        return form == Form.LIST || form == Form.SET || form == Form.MAP;
    }

    /** In words that {@link SimpleTypes#widens} can compare. */
    String spelled() {
        if (form == Form.SIMPLE) return isCoded ? "coded" : name;
        return arguments.stream().map(HeapType::spelled).collect(Collectors.joining(",", form + " " + name + "<", ">"));
    }

    boolean holdsRecords() {
        for (HeapType argument : arguments) if (argument.holdsRecords()) return true;
        return form == Form.RECORD || form == Form.SEALED;
    }

    /** What a stored null reads as: zero for a primitive, and empty for a collection. */
    public @Nullable Object absent() {
        if (form != Form.SIMPLE) return isCollection() ? List.of() : null;
        return simple().flatten(simple().absent(), 0);
    }

    /** What a record that is older than the component has for it. */
    public @Nullable Object empty() {
        if (form != Form.SIMPLE || isCoded) return absent();
        return simple().flatten(simple().inOlderValue(), 0);
    }

    /** The JDK's object for a simple type's plain value. It throws if there is none, as for a number that is too large. */
    public Object toJava(Object plain) {
        return requireNonNull(simple().restore(plain));
    }

    /** The other way. */
    public Object toPlain(Object java) {
        return requireNonNull(simple().flatten(java, 0));
    }

    /** Whether it is, or holds, a number with fewer digits than its plain values can have, and that no program has widened. */
    public boolean isRounded() {
        if (form != Form.SIMPLE) return arguments.stream().anyMatch(HeapType::isRounded);
        return width == Width.EXACT && simple().structure() instanceof Structure.Rounded;
    }

    /** What a program that has this simple type would store for the value that it reads. */
    public Object rounded(Object plain) {
        return simple().structure() instanceof Structure.Rounded number
                ? number.round().apply(plain)
                : plain;
    }

    ValueType simple() {
        return SimpleTypes.named(name);
    }

    /** Which record a nested one's plain value is. */
    public String recordIn(List<?> plain) {
        return isNamed(plain) ? (String) plain.get(0) : name;
    }

    /** Its components, of which it may have fewer or more than this program has heard of. */
    public List<?> componentsIn(List<?> plain) {
        return isNamed(plain) ? (List<?>) plain.get(1) : plain;
    }

    private boolean isNamed(List<?> plain) {
        return form == Form.SEALED || plain instanceof OtherRecord;
    }

    List<?> nest(String record, List<?> components) {
        if (form == Form.SEALED) return List.of(record, components);
        return record.equals(name) ? components : new OtherRecord(List.of(record, components));
    }
}
