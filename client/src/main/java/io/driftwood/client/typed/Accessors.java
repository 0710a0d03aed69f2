package io.driftwood.client.typed;

import java.io.Serializable;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Finds the component that a reference such as {@code Order::shipment} names, from what its compiler has recorded. It never calls one. */
final class Accessors {
    private static final String KOTLIN_PROPERTY = "kotlin.jvm.internal.PropertyReference1";

    private Accessors() {}

    /** Null for any function but a method reference to a record's accessor. */
    static @Nullable RecordComponent ofMethod(Serializable function) {
        try {
            SerializedLambda lambda = describe(function);
            if (lambda == null || !lambda.getImplMethodSignature().startsWith("()")) return null;
            ClassLoader loader = function.getClass().getClassLoader();
            Class<?> owner = Class.forName(lambda.getImplClass().replace('/', '.'), false, loader);
            return named(owner, lambda.getImplMethodName());
        } catch (ReflectiveOperationException e) {
            throw cannotTell(e);
        }
    }

    /**
     * Kotlin compiles a reference to a property as a lambda that captures an object, which has the property's class and name. Any other
     * lambda that captures just such an object looks the same, so this must not be used where a function could be meant to compute something.
     */
    static @Nullable RecordComponent ofKotlinProperty(Serializable function) {
        try {
            SerializedLambda lambda = describe(function);
            Object property = lambda == null || lambda.getCapturedArgCount() != 1 ? null : lambda.getCapturedArg(0);
            Class<?> type = property == null ? null : property.getClass();
            while (type != null && !type.getName().equals(KOTLIN_PROPERTY)) type = type.getSuperclass();
            if (type == null) return null;
            Object owner = type.getMethod("getOwner").invoke(property);
            return named((Class<?>) owner.getClass().getMethod("getJClass").invoke(owner), (String)
                    type.getMethod("getName").invoke(property));
        } catch (ReflectiveOperationException e) {
            throw cannotTell(e);
        }
    }

    /** Null unless the class is a record with such a component. */
    static @Nullable RecordComponent named(Class<?> owner, String name) {
        if (!owner.isRecord()) return null;
        for (RecordComponent component : owner.getRecordComponents())
            if (component.getName().equals(name)) return component;
        return null;
    }

    private static @Nullable SerializedLambda describe(Serializable function) throws ReflectiveOperationException {
        if (!function.getClass().isSynthetic()) return null;
        Method describe = function.getClass().getDeclaredMethod("writeReplace");
        describe.setAccessible(true);
        return (SerializedLambda) describe.invoke(function);
    }

    private static DeclarationException cannotTell(ReflectiveOperationException cause) {
        return new DeclarationException("cannot tell which field is meant, so give its name instead: " + cause);
    }
}
