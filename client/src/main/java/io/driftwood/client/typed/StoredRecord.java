package io.driftwood.client.typed;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For collections: a record as the heap has it, with every component that any program has declared. {@link StoredRecords} makes it. */
public final class StoredRecord {
    private static final String NESTED = "record ";

    private final String name;
    private final boolean isImmutable;
    private final List<Component> components;
    private final List<?> plain;
    private final @Nullable RecordLayout own;
    private final Function<String, List<Component>> declarations;
    private @Nullable Object asOwn;

    /** @param own this program's layout for it, if it has one */
    StoredRecord(
            String name,
            boolean isImmutable,
            List<Component> components,
            List<?> plain,
            @Nullable RecordLayout own,
            Function<String, List<Component>> declarations) {
        this.name = name;
        this.isImmutable = isImmutable;
        this.components = components;
        this.plain = plain;
        this.own = own;
        this.declarations = declarations;
    }

    public boolean isImmutable() {
        return isImmutable;
    }

    /** What this program would read. */
    public <T> T as(Class<T> expected) {
        if (own == null || !expected.isAssignableFrom(own.type) || components.size() < own.shape.declarations.size())
            throw new WrongTypeException("expected a " + RecordShape.nameOf(expected) + ", but found a " + name);
        if (asOwn == null) asOwn = own.shape.construct(own.fromStored(plain));
        return expected.cast(asOwn);
    }

    /** The same with {@link Floats#readOtherwise other roundings}, or null if none of its numbers has any. */
    public <T> @Nullable T roundedOtherwise(Class<T> expected, Set<String> floatsElsewhere) {
        Class<?> type = as(expected).getClass();
        List<?> read = requireNonNull(own).fromStored(plain);
        Object other = Floats.readOtherwise(type, read, floatsElsewhere);
        return other == read ? null : expected.cast(RecordShape.of(type).construct((List<?>) other));
    }

    /** Its components, as this program's record takes them. */
    List<?> ownPlain() {
        return new ArrayList<>(requireNonNull(own).fromStored(plain).subList(0, own.shape.declarations.size()));
    }

    /** Whether this program sees fewer elements of one of its sets or maps than are stored. */
    public boolean hasLookalikes() {
        return own != null && new Structure.Components(own.type).hasLookalikes(own.fromStored(plain));
    }

    /** Whether only a program's {@link Codec} can read a component. */
    public boolean isCoded(String component) {
        return typeOf(component).startsWith("coded ");
    }

    /** Such a component, as this program's codec reads it. */
    public @Nullable Object decoded(String component) {
        RecordShape.Member member = ownMember(component);
        if (member == null) throw new DeclarationException("this program has no codec for " + name + "." + component);
        return member.type().restore(plainOf(component));
    }

    /**
     * A component that holds no others. A number may be of any width.
     *
     * @param type a class, and no primitive
     * @throws WrongTypeException if it is a whole number that does not fit
     */
    public @Nullable Object simple(String component, Class<?> type) {
        String stored = typeOf(component);
        ValueType wanted = Stream.of(type, MethodType.methodType(type).unwrap().returnType())
                .map(each -> requireNonNull(SimpleTypes.of(each)))
                .filter(each -> SimpleTypes.widens(stored, each.declaration())
                        || SimpleTypes.widens(each.declaration(), stored))
                .findFirst()
                .orElseThrow(() -> isNo(component, type.getSimpleName()));
        return positionOf(component) < plain.size() ? wanted.restore(plainOf(component)) : wanted.inOlderValue();
    }

    /** What the heap calls the constant that a component holds. */
    public @Nullable String constant(String component, String ofEnum) {
        if (!typeOf(component).equals("enum " + ofEnum)) throw isNo(component, ofEnum);
        return (String) plainOf(component);
    }

    public @Nullable Handle<?> handle(String component) {
        if (!typeOf(component).startsWith("Handle<")) throw isNo(component, "Handle");
        return Handle.ofNullable(Object.class, (Ref) plainOf(component));
    }

    /** Null also if the record is one of a sealed interface's, and the component holds another of them. */
    public @Nullable StoredRecord nested(String component, String record) {
        boolean isSealed = typeOf(component).startsWith("sealed ");
        if (!isSealed && !typeOf(component).equals(NESTED + record)) throw isNo(component, record);
        if (!(plainOf(component) instanceof List<?> stored)) return null;
        boolean isNamed = isSealed || stored instanceof OtherRecord;
        if (isNamed && !record.equals(stored.get(0))) return null;
        List<?> inner = isNamed ? (List<?>) stored.get(1) : stored;
        RecordShape.Member member = ownMember(component);
        RecordLayout type = member == null
                ? null
                : ValueTypes.leavesOf(member.javaType())
                        .filter(leaf -> RecordShape.nameOf(leaf).equals(record))
                        .map(RecordLayout::of)
                        .findAny()
                        .orElse(null);
        return new StoredRecord(record, isImmutable, declarations.apply(record), inner, type, declarations);
    }

    /** Whether this program's record has the component, and it was stored as null. */
    public boolean isOwnNull(String component) {
        RecordShape.Member member = ownMember(component);
        return member != null && member.position() < plain.size() && member.plainIn(plain) == null;
    }

    private int positionOf(String component) {
        for (int position = 0; position < components.size(); position++)
            if (components.get(position).name().equals(component)) return position;
        throw new DeclarationException(name + " has no component called " + component);
    }

    private String typeOf(String component) {
        return components.get(positionOf(component)).type();
    }

    private @Nullable Object plainOf(String component) {
        int position = positionOf(component);
        return position < plain.size() ? plain.get(position) : null;
    }

    private RecordShape.@Nullable Member ownMember(String component) {
        int position = positionOf(component);
        if (own != null)
            for (RecordShape.Member member : own.shape.members) if (member.position() == position) return member;
        return null;
    }

    private DeclarationException isNo(String component, String wanted) {
        return new DeclarationException(
                name + "." + component + " has the type " + typeOf(component) + ", and not " + wanted);
    }

    @Override
    public String toString() {
        return name;
    }
}
