package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.WrongTypeException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a record class declares: every component that it has ever had, in order, and the way to take one apart and make one. */
final class RecordShape {
    private static final ClassValue<RecordShape> OF_CLASS = new ClassValue<>() {
        @Override
        protected RecordShape computeValue(Class<?> type) {
            try {
                return new RecordShape(type);
            } catch (ReflectiveOperationException | InaccessibleObjectException e) {
                throw new DeclarationException(type.getName() + " is not open to reflection: " + e.getMessage());
            }
        }
    };

    /** The components that it has now. */
    final List<Member> members = new ArrayList<>();
    /** As the heap remembers them, those that are retired included. */
    final List<String> declarations = new ArrayList<>();

    final List<Integer> retiredPositions = new ArrayList<>();
    final MethodHandle constructor;
    final Origins origins = new Origins();
    final ReadRecords read;
    final KnownRecord known;

    private final Class<?> type;
    private final boolean mayReadRounded;
    private final boolean hasStructure;

    /**
     * @param label such as {@code Port.berths}
     * @param position among the {@link #declarations}
     */
    record Member(String name, String label, int position, Class<?> javaType, ValueType type, MethodHandle getter) {
        @Nullable
        Object valueIn(Object record) {
            try {
                return getter.invoke(record);
            } catch (Throwable e) {
                throw unchecked(e);
            }
        }

        /** Null, zero or empty, as for an object that is older than its field. */
        @Nullable
        Object inOlderValue() {
            return type.inOlderValue();
        }

        KnownRecord.Member asKnown() {
            return new KnownRecord.Member(
                    name,
                    type.declaration(),
                    mayReadRounded(),
                    position,
                    type.structure(),
                    type.flatten(type.absent(), 0),
                    type.flatten(inOlderValue(), 0),
                    false);
        }

        boolean mayReadRounded() {
            String declared = type.declaration();
            return declared.contains("float") || declared.contains("Float") || declared.contains("BigInteger");
        }

        RuntimeException cannotStore(RuntimeException cause) {
            if (cause instanceof WrongTypeException)
                return explain(new WrongTypeException(label + " cannot be written: " + reason(cause)), cause);
            return explain(new BadArgumentException(label + " cannot be stored: " + reason(cause)), cause);
        }

        RuntimeException cannotRead(RuntimeException cause) {
            return explain(new WrongTypeException(label + " cannot be read: " + reason(cause)), cause);
        }

        /** That a scope has closed, say, has nothing to do with the field. */
        private static RuntimeException explain(RuntimeException named, RuntimeException cause) {
            boolean isOfTheValue = !(cause instanceof DriftwoodException)
                    || cause instanceof BadArgumentException
                    || cause instanceof WrongTypeException;
            if (!isOfTheValue) return cause;
            named.addSuppressed(cause);
            return named;
        }

        private static @Nullable String reason(RuntimeException cause) {
            return cause instanceof DriftwoodException ? cause.getMessage() : cause.toString();
        }
    }

    static RecordShape of(Class<?> type) {
        return OF_CLASS.get(type);
    }

    /** Adds the type, and all that it holds or points to. */
    static void gather(Class<?> type, Set<Class<?>> closure) {
        if (type == Object.class || !closure.add(type) || type.isEnum()) return;
        if (!type.isSealed()) {
            for (Member member : of(type).members)
                for (Class<?> next : member.type().leadsTo()) gather(next, closure);
            return;
        }
        for (Class<?> permitted : type.getPermittedSubclasses()) {
            if (permitted.isEnum())
                throw new DeclarationException(type.getName() + " permits the enum " + permitted.getSimpleName()
                        + ", but the heap can store only a sealed interface's records. Permit a record that holds the"
                        + " enum instead");
            gather(permitted, closure);
        }
    }

    static String nameOf(Class<?> type) {
        return nameOf(type, type.getName());
    }

    /** Before version 2.3, Kotlin put a component's annotation only on its field. */
    static String nameOf(RecordComponent component) {
        String own = component.getName();
        for (var field : component.getDeclaringRecord().getDeclaredFields())
            if (field.getName().equals(own)) return nameOf(component, nameOf(field, own));
        return nameOf(component, own);
    }

    /** It may be any name that Java allows, since that may be the one that the heap has. */
    static String nameOf(AnnotatedElement element, String otherwise) {
        HeapName name = element.getAnnotation(HeapName.class);
        if (name == null) return otherwise;
        if (name.value().matches("[\\p{javaJavaIdentifierPart}./-]+")) return name.value();
        throw new DeclarationException("the name '" + name.value() + "' may have only letters, digits and _.$/-");
    }

    private RecordShape(Class<?> type) throws ReflectiveOperationException {
        if (!type.isRecord())
            throw new DeclarationException(type.getName() + " is neither a record nor a sealed interface of records");
        List<Retired> retired = new ArrayList<>(List.of(type.getAnnotationsByType(Retired.class)));
        retired.sort(Comparator.comparingInt(Retired::position));
        ValueTypes types = new ValueTypes(type);
        for (RecordComponent component : type.getRecordComponents()) {
            takeRetired(retired);
            add(component, types);
        }
        takeRetired(retired);
        if (!retired.isEmpty())
            throw new DeclarationException(
                    type.getName() + " has no position " + retired.get(0).position() + " for its retired '"
                            + retired.get(0).field() + "'");
        Constructor<?> canonical = type.getDeclaredConstructor(
                members.stream().map(Member::javaType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        constructor = MethodHandles.lookup().unreflectConstructor(canonical).asFixedArity();
        this.type = type;
        read = new ReadRecords(type);
        known = new KnownRecord(
                nameOf(type),
                type.getSimpleName(),
                declarations.size(),
                declarations.size(),
                members.stream().map(Member::asKnown).toList(),
                retiredPositions);
        mayReadRounded = members.stream().anyMatch(Member::mayReadRounded);
        hasStructure =
                members.stream().anyMatch(member -> member.type.structure().mayHaveMore());
    }

    private void takeRetired(List<Retired> retired) {
        while (!retired.isEmpty() && retired.get(0).position() == declarations.size() + 1) {
            String field = retired.remove(0).field();
            if (!field.matches("[^;]+ [^; ]+"))
                throw new DeclarationException("a retired field is a type and a name, not '" + field + "'");
            retiredPositions.add(declarations.size());
            declarations.add(field);
        }
    }

    private void add(RecordComponent component, ValueTypes types) throws ReflectiveOperationException {
        String label = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
        ValueType type = types.of(component.getGenericType(), label);
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        MethodHandle getter = MethodHandles.lookup().unreflect(accessor);
        members.add(new Member(component.getName(), label, declarations.size(), component.getType(), type, getter));
        declarations.add(type.declaration() + " " + nameOf(component));
    }

    /** A record inside another is a list of its components' plain values, by position, and then whatever more it was read with. */
    List<?> flatten(Object record, int depth) {
        @Nullable Object[] plain = new Object[declarations.size()];
        for (Member member : members) {
            try {
                plain[member.position] = member.type.flatten(member.valueIn(record), depth + 1);
            } catch (RuntimeException e) {
                throw member.cannotStore(e);
            }
        }
        Origin origin = origins.of(record);
        if (origin == null) return new Flattened(read, record, Arrays.asList(plain), Lookalikes.NOT_READ);
        origin.checkFitsNested();
        // An origin is no stored value, so whatever replaces a part of it loses nothing.
        List<?> whole = Components.of(known).over(origin.components(), Arrays.asList(plain), true, new ArrayList<>());
        return new Flattened(read, record, whole, origin.readAt());
    }

    /** An older program wrote fewer components, and a later one may have written more. */
    Object restore(List<?> plain) {
        if (plain instanceof OtherRecord)
            throw new WrongTypeException("it holds a " + plain.get(0) + ", and not a " + nameOf(type));
        long stamp = Origins.stamp();
        Object record = construct(plain);
        // The copy of a record that the program constructed is as new as that is.
        if (plain instanceof Flattened copied && !copied.wasRead()) return record;
        read.add(record);
        origins.sweep();
        if (plain.size() > declarations.size()
                || known.hasHiddenValues(plain)
                || (mayHaveMoreInside(stamp) && Components.of(known).hasMore(plain, Structure.Nulls.COUNT)))
            origins.remember(record, new Origin(type, plain, null, null, Origins.stamp()));
        return record;
    }

    /** Spares most reads the search. It takes the {@link Origins#stamp} from before the components were read. */
    boolean mayHaveMoreInside(long stamp) {
        return mayReadRounded || (hasStructure && stamp != Origins.stamp());
    }

    Object construct(List<?> plain) {
        List<@Nullable Object> values = new ArrayList<>(members.size());
        for (Member member : members) {
            try {
                values.add(
                        member.position < plain.size()
                                ? member.type.restore(plain.get(member.position))
                                : member.inOlderValue());
            } catch (RuntimeException e) {
                throw member.cannotRead(e);
            }
        }
        try {
            return constructor.invokeWithArguments(values);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** A record's constructor and accessors can throw nothing checked. */
    static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) throw error;
        return (RuntimeException) thrown;
    }
}
