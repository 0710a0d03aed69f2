package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Ref;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.wire.Utf8;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One component of a record that is an object, and the way between its value and its fields. It is a record itself so that
 * the JIT takes its own fields for constants.
 *
 * @param target what a handle or a list's handles point to, or else {@code Object}
 */
record Slot(
        RecordShape.Member member,
        Kind kind,
        int refField,
        int longField,
        int bytesField,
        Class<?> target,
        StoredForms.Conversion form) {
    private static final byte[] NO_BYTES = {};
    private static final Map<Class<?>, String> OWN_READERS =
            Map.of(long.class, "readLong", int.class, "readInt", Handle.class, "readHandle");

    /** Where a value's fields are put. */
    interface Sink {
        void setRef(int field, @Nullable Ref value);

        /** @param list a new object, to be made beside its holder */
        void setList(int field, Draft list);

        void setLong(int field, long value);

        void setBytes(int field, byte[] value);

        /** The two halves of a value with handles in it. Neither may be stored without the other. */
        default void setBytesAndList(int bytesField, byte[] bytes, int refField, @Nullable Draft list) {
            setBytes(bytesField, bytes);
            if (list == null) setRef(refField, null);
            else setList(refField, list);
        }
    }

    static Slot of(RecordShape.Member member, Component place, StoredForms.Conversion form) {
        Kind kind = Kind.of(place.type());
        List<Class<?>> leadsTo = member.type().leadsTo();
        Class<?> target = leadsTo.size() == 1 ? leadsTo.get(0) : Object.class;
        return new Slot(member, kind, place.refField(), place.longField(), place.bytesField(), target, form);
    }

    /** Whether equal values always have equal fields, so that a shard can compare them. */
    boolean isComparable() {
        return kind == Kind.VALUE
                ? !member.type().declaration().matches(".*\\b(Set<|Map<|coded ).*")
                : !kind.takesList();
    }

    /**
     * Whether another program can store other fields than this one would, for a value that reads the same here. It may have widened a
     * number, or its JDK may have other rules for a zone.
     */
    boolean hasSeveralForms() {
        return member.mayReadRounded() || member.type().declaration().contains("ZonedDateTime");
    }

    /**
     * What says whether a value that is read later is this one, by {@link Structure#matches}. Both are compared as this program would store
     * them, so that a value which is read twice matches itself, whatever its constructor makes of it.
     */
    Predicate<@Nullable Object> expecting(@Nullable Object value) {
        // The caller may go on to change an array that it has given.
        Object expected = PlainValues.copyOf(toCompare(value));
        Structure structure =
                kind == Kind.NUMBER ? Structure.Plain.VALUE : member.type().structure();
        return found -> structure.matches(toCompare(found), expected, Structure.Sight.KNOWN);
    }

    private @Nullable Object toCompare(@Nullable Object value) {
        if (kind == Kind.NUMBER) return toLong(value);
        try {
            return member.type().flatten(value, 0);
        } catch (RuntimeException e) {
            throw member.cannotStore(e);
        }
    }

    void store(@Nullable Object value, Sink sink) {
        switch (kind) {
            case REFERENCE -> storeReference(value, sink);
            case NUMBER -> sink.setLong(longField, toLong(value));
            case STRING, BYTES, VALUE -> sink.setBytes(bytesField, toBytes(value));
            case HANDLE_LIST -> storeList(handlesOf(value), sink);
            case VALUE_WITH_HANDLES -> {
                List<Ref> refs = new ArrayList<>();
                storeWithHandles(toBytes(value, refs), refs, sink);
            }
        }
    }

    /** Whether its value may be, or hold, an array, a collection or anything else that can be changed in place. */
    boolean mayChangeInPlace() {
        return kind != Kind.REFERENCE
                && kind != Kind.NUMBER
                && kind != Kind.STRING
                && !member.javaType().isEnum();
    }

    /** It throws what storing the value would. */
    @Nullable
    Object copyOf(@Nullable Object value) {
        if (value == null || !mayChangeInPlace()) return value;
        if (kind == Kind.BYTES) return ((byte[]) value).clone();
        if (kind == Kind.HANDLE_LIST) return new ArrayList<>((List<?>) value);
        try {
            return member.type().restore(PlainValues.copyOf(member.type().flatten(value, 0)));
        } catch (RuntimeException e) {
            throw member.cannotStore(e);
        }
    }

    /** Whether a newer program can store more in it than this one sees, so that a write must be merged with what it replaces. */
    boolean isMerged() {
        return member.type().structure().mayHaveMore();
    }

    Structure structure() {
        return member.type().structure();
    }

    // The rest of this group is only for a slot that is merged, and so holds a float or plain values.

    boolean hasMoreIn(View view, Structure.Nulls nulls) {
        try {
            return member.type().structure().hasMore(plainIn(view, index -> index), nulls);
        } catch (RuntimeException e) {
            throw member.cannotRead(e);
        }
    }

    /** @param refs gives what an index into {@link #listIn} stands for */
    @Nullable
    Object plainIn(View view, IntFunction<Object> refs) {
        if (kind == Kind.NUMBER) return Double.longBitsToDouble(readLong(view));
        return form.fromStored(PlainValues.decode(readBytes(view), refs));
    }

    private byte[] encode(@Nullable Object plain, List<Ref> refs) {
        return PlainValues.encode(form.toStored(plain), refs);
    }

    @Nullable
    Ref listIn(View view) {
        return kind.takesList() && refField < view.refCount() ? view.getRef(refField) : null;
    }

    @Nullable
    Object flatten(@Nullable Object value) {
        try {
            return value != null
                            && kind != Kind.NUMBER
                            && value.equals(member.type().absent())
                    ? null
                    : member.type().flatten(value, 0);
        } catch (RuntimeException e) {
            throw member.cannotStore(e);
        }
    }

    @Nullable
    Object merge(@Nullable Object stored, @Nullable Object written, List<Replacement> found) {
        try {
            return member.type().structure().merge(stored, written, found);
        } catch (WrongTypeException e) {
            throw new WrongTypeException(member.label() + " cannot be written: " + e.getMessage());
        }
    }

    void storePlain(@Nullable Object plain, Sink sink) {
        List<Ref> refs = new ArrayList<>();
        if (kind == Kind.NUMBER) sink.setLong(longField, toLong(plain));
        else if (kind == Kind.VALUE) sink.setBytes(bytesField, encode(plain, refs));
        else storeWithHandles(encode(plain, refs), refs, sink);
    }

    private void storeWithHandles(byte[] bytes, List<Ref> refs, Sink sink) {
        sink.setBytesAndList(bytesField, bytes, refField, refs.isEmpty() ? null : Lists.draft(refs));
    }

    private void storeList(List<Ref> refs, Sink sink) {
        if (refs.isEmpty()) sink.setRef(refField, null);
        else sink.setList(refField, Lists.draft(refs));
    }

    private List<Ref> handlesOf(@Nullable Object list) {
        if (list == null) throw refusal("a list cannot be null, only empty");
        List<Ref> refs = new ArrayList<>(((List<?>) list).size());
        for (Object handle : (List<?>) list) {
            if (handle == null) throw refusal("a list of handles cannot hold null");
            refs.add(((Handle<?>) handle).ref());
        }
        return refs;
    }

    static @Nullable Ref toRef(@Nullable Object value) {
        return value instanceof Handle<?> handle ? handle.ref() : (Ref) value;
    }

    long toLong(@Nullable Object value) {
        if (value == null) throw refusal("a " + member.javaType() + " cannot be null");
        if (value instanceof Boolean flag) return flag ? 1 : 0;
        if (value instanceof Character letter) return letter;
        // Java lets Field.of(Leg::hours) take any number, by inferring a type that both have.
        boolean isReal = value instanceof Double || value instanceof Float;
        if (isReal != (member.javaType() == double.class || member.javaType() == float.class))
            throw refusal("it is a " + member.javaType() + ", and was given a "
                    + value.getClass().getSimpleName());
        return isReal ? Double.doubleToLongBits(((Number) value).doubleValue()) : ((Number) value).longValue();
    }

    byte[] toBytes(@Nullable Object value) {
        return toBytes(value, List.of());
    }

    private byte[] toBytes(@Nullable Object value, List<Ref> refs) {
        if (kind == Kind.BYTES && value == null) throw refusal("a byte[] cannot be null; use Optional<byte[]>");
        try {
            if (kind == Kind.BYTES) return (byte[]) Objects.requireNonNull(value);
            // An empty list is stored as an object that is older than the field has it, so that the two compare equal.
            if (value != null && value.equals(member.type().absent())) return NO_BYTES;
            if (kind != Kind.STRING) return encode(member.type().flatten(value, 0), refs);
            return value == null
                    ? new byte[] {Component.NULL_STRING}
                    : Utf8.encode((String) value, BadArgumentException::new);
        } catch (RuntimeException e) {
            throw member.cannotStore(e);
        }
    }

    private RuntimeException refusal(String why) {
        return member.cannotStore(new BadArgumentException(why));
    }

    /** An object that is older than the field gives null, zero or empty. */
    @Nullable
    Object read(View view, Lists lists) {
        try {
            return switch (kind) {
                case REFERENCE -> readReference(view);
                case HANDLE_LIST -> lists.decode(view, refField, target);
                case NUMBER -> readNumber(readLong(view));
                case STRING -> readString(view);
                case BYTES -> readBytes(view);
                case VALUE, VALUE_WITH_HANDLES ->
                    member.type().restore(plainIn(view, i -> lists.element(view, refField, i)));
            };
        } catch (RuntimeException e) {
            throw member.cannotRead(e);
        }
    }

    private @Nullable Object readReference(View view) {
        Ref ref = refField < view.refCount() ? view.getRef(refField) : null;
        return member.javaType() == Ref.class ? ref : Handle.ofNullable(target, ref);
    }

    long readLong(View view) {
        return longField < view.longCount() ? view.getLong(longField) : 0;
    }

    private @Nullable Object readNumber(long bits) {
        Class<?> type = member.javaType();
        if (type == boolean.class) return bits != 0;
        if (type == double.class || type == float.class) return member.type().restore(Double.longBitsToDouble(bits));
        return member.type().restore(bits);
    }

    private @Nullable String readString(View view) {
        if (bytesField >= view.bytesCount()) return "";
        String text = view.getString(bytesField);
        return text.equals("\uFFFD") && Component.isNullString(view.getBytes(bytesField)) ? null : text;
    }

    private byte[] readBytes(View view) {
        return bytesField < view.bytesCount() ? view.getBytes(bytesField) : NO_BYTES;
    }

    /**
     * {@code (View, Lists) -> its Java type}. The commonest types have small methods of their own, which box nothing, and which the JIT
     * can inline.
     */
    MethodHandle reader() throws ReflectiveOperationException {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        Class<?> type = member.javaType();
        String own = OWN_READERS.get(type);
        MethodHandle read = own != null
                ? MethodHandles.dropArguments(
                        lookup.bind(this, own, MethodType.methodType(type, View.class)), 1, Lists.class)
                : lookup.bind(this, "read", MethodType.methodType(Object.class, View.class, Lists.class));
        return read.asType(read.type().changeReturnType(type));
    }

    int readInt(View view) {
        long value = readLong(view);
        // The general way explains one that does not fit.
        return value == (int) value ? (int) value : (Integer) Objects.requireNonNull(read(view, Lists.NONE));
    }

    @Nullable
    Handle<?> readHandle(View view) {
        return refField < view.refCount() ? Handle.ofNullable(target, view.getRef(refField)) : null;
    }

    void storeLong(long value, Sink sink) {
        sink.setLong(longField, value);
    }

    void storeReference(@Nullable Object value, Sink sink) {
        sink.setRef(refField, toRef(value));
    }

    /** {@code (record, Sink) -> void} */
    MethodHandle storer() throws ReflectiveOperationException {
        boolean isWhole = member.javaType() == long.class || member.javaType() == int.class;
        Class<?> taken = isWhole ? long.class : Object.class;
        String method = isWhole ? "storeLong" : kind == Kind.REFERENCE ? "storeReference" : "store";
        MethodHandle store =
                MethodHandles.lookup().bind(this, method, MethodType.methodType(void.class, taken, Sink.class));
        return MethodHandles.filterArguments(
                store, 0, member.getter().asType(MethodType.methodType(taken, Object.class)));
    }
}
