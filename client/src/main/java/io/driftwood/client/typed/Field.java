package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import java.io.Serializable;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/**
 * Names one field, for writing it or following it. Making one takes reflection, so keep it in a constant:
 *
 * <pre>{@code
 * static final Field<Order, Handle<Shipment>> SHIPMENT = Field.of(Order::shipment);
 * }</pre>
 */
public final class Field<T, V> {
    final RecordLayout layout;

    final int position;
    final Slot slot;
    final Accessor<T, V> accessor;

    /** A reference to a record's accessor. It is serializable only because that lets its name be found. */
    @FunctionalInterface
    public interface Accessor<T, V> extends Serializable {
        @Nullable
        V get(T object);
    }

    /** @param accessor null for the component's own */
    private Field(RecordComponent component, @Nullable Accessor<T, V> accessor) {
        layout = RecordLayout.of(component.getDeclaringRecord());
        position =
                layout.slots.stream().map(each -> each.member().name()).toList().indexOf(component.getName());
        slot = layout.slots.get(position);
        RecordShape.Member member = slot.member();
        this.accessor = accessor != null ? accessor : record -> (V) member.valueIn(record);
    }

    /** By a reference to the record's accessor, or in Kotlin to its property. */
    public static <T extends Record, V> Field<T, V> of(Accessor<T, V> accessor) {
        RecordComponent component = componentOf(accessor);
        if (component != null) return new Field<>(component, accessor);
        component = Accessors.ofKotlinProperty(accessor);
        if (component != null) return new Field<>(component, null);
        throw new DeclarationException("a field is named by a reference to its accessor, such as Order::shipment, or as"
                + " in Field.of(Order.class, \"shipment\", Handle.class)");
    }

    /** By the component's name in the code, and its class. This works in any language. */
    public static <T extends Record, V> Field<T, V> of(Class<T> record, String name, Class<? super V> type) {
        RecordComponent component = Accessors.named(record, name);
        if (component == null) throw new DeclarationException(record.getName() + " has no component " + name);
        if (boxed(component.getType()) != boxed(type))
            throw new DeclarationException(record.getSimpleName() + "." + name + " is a "
                    + component.getType().getName() + ", and not a " + type.getName());
        return new Field<>(component, null);
    }

    private static Class<?> boxed(Class<?> type) {
        return MethodType.methodType(type).wrap().returnType();
    }

    /** For collections: the component whose accessor a method reference names. Null for any other function. */
    public static @Nullable RecordComponent componentOf(Serializable function) {
        return Accessors.ofMethod(function);
    }

    @Override
    public String toString() {
        return slot.member().label();
    }

    /** For collections: whether setting this value must first read the old one, to keep what a newer program may have stored in it. */
    public boolean readsBeforeSetting(@Nullable V value) {
        return value != null && slot.isMerged();
    }

    void checkAddable() {
        if (slot.kind() != Kind.NUMBER)
            throw new DeclarationException(this + " must be a long, not a Long, to be added to");
    }

    void checkMutable() {
        if (layout.isImmutable) throw new BadArgumentException(this + " cannot be set: its record is immutable");
    }
}
