package io.driftwood.client.typed;

import io.driftwood.client.BadArgumentException;
import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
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
    final RecordLayout.Slot slot;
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
        try {
            Method describe = accessor.getClass().getDeclaredMethod("writeReplace");
            describe.setAccessible(true);
            SerializedLambda lambda = (SerializedLambda) describe.invoke(accessor);
            Class<?> owner = Class.forName(
                    lambda.getImplClass().replace('/', '.'),
                    false,
                    accessor.getClass().getClassLoader());
            if (owner.isRecord() && lambda.getImplMethodSignature().startsWith("()")) {
                RecordLayout layout = RecordLayout.of(owner);
                int position = layout.slots.stream()
                        .map(RecordLayout.Slot::name)
                        .toList()
                        .indexOf(lambda.getImplMethodName());
                if (position >= 0) return new Field<>(layout, position, accessor);
            }
        } catch (ReflectiveOperationException e) {
            throw new DeclarationException("cannot tell which field is meant: " + e);
        }
        throw new DeclarationException("a field is named by a reference to its accessor, such as Order::shipment");
    }

    @Override
    public String toString() {
        return layout.type.getSimpleName() + "." + slot.name();
    }

    boolean isList() {
        return slot.kind() == Kind.LIST;
    }

    void checkMutable() {
        if (layout.isImmutable) throw new BadArgumentException(this + " cannot be set: its record is immutable");
    }

    /** How many fields of a row an object needs, to have this one. */
    int lengthFor(Kind.Row row) {
        return slot.kind().row == row ? slot.number() + 1 : 0;
    }
}
