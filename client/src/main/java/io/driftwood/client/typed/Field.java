package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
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

    private Field(RecordLayout layout, int position, Accessor<T, V> accessor) {
        this.layout = layout;
        this.position = position;
        this.slot = layout.slots.get(position);
        this.accessor = accessor;
    }

    public static <T extends Record, V> Field<T, V> of(Accessor<T, V> accessor) {
        RecordComponent component = componentOf(accessor);
        if (component != null) {
            RecordLayout layout = RecordLayout.of(component.getDeclaringRecord());
            int position = layout.slots.stream()
                    .map(each -> each.member().name())
                    .toList()
                    .indexOf(component.getName());
            if (position >= 0) return new Field<>(layout, position, accessor);
        }
        throw new DeclarationException("a field is named by a reference to its accessor, such as Order::shipment");
    }

    /** For collections: the component whose accessor a method reference names. Null for any other function. */
    public static @Nullable RecordComponent componentOf(Serializable function) {
        if (!function.getClass().isSynthetic()) return null;
        try {
            Method describe = function.getClass().getDeclaredMethod("writeReplace");
            describe.setAccessible(true);
            SerializedLambda lambda = (SerializedLambda) describe.invoke(function);
            Class<?> owner = Class.forName(
                    lambda.getImplClass().replace('/', '.'),
                    false,
                    function.getClass().getClassLoader());
            if (!owner.isRecord() || !lambda.getImplMethodSignature().startsWith("()")) return null;
            for (RecordComponent component : owner.getRecordComponents())
                if (component.getName().equals(lambda.getImplMethodName())) return component;
            return null;
        } catch (ReflectiveOperationException e) {
            throw new DeclarationException("cannot tell which field is meant: " + e);
        }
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
