package io.driftwood.client.collections;

import io.driftwood.client.Scope;
import io.driftwood.client.typed.Classless;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a collection remembers of the type that it holds. Were it opened with an unrelated one, its writes would succeed, and
 * every other program's reads would then fail.
 */
final class ElementTypes {
    private ElementTypes() {}

    /** Refuses a type that no object can have, before a collection is made for it. */
    static String nameOf(Class<?> type) {
        if (type != Object.class
                && type != Classless.class
                && !type.isRecord()
                && !(type.isInterface() && type.isSealed()))
            throw new DeclarationException("a collection holds records, or a sealed interface of them, and not "
                    + type.getTypeName() + ". Wrap it in a record");
        return Declaration.nameOf(type);
    }

    /** A record may have grown into a sealed interface, and older programs go on, so a wider or a narrower type will do. */
    static void expect(Scope scope, String remembered, Class<?> type) {
        if (type == Object.class || type == Classless.class || remembered.equals(Object.class.getName())) return;
        if (reaches(type, Class::getPermittedSubclasses, remembered)) return;
        if (reaches(type, Class::getInterfaces, remembered)) return;
        if (Declaration.isOneOf(scope, type, remembered)) return;
        throw new DeclarationException("expected a collection of " + Declaration.nameOf(type) + ", but found one of "
                + remembered + ". If that type was renamed or moved, mark it @HeapName(\"" + remembered + "\")");
    }

    private static boolean reaches(Class<?> type, Function<Class<?>, Class<?> @Nullable []> step, String name) {
        if (Declaration.nameOf(type).equals(name)) return true;
        Class<?>[] next = step.apply(type);
        return next != null && Stream.of(next).anyMatch(each -> reaches(each, step, name));
    }
}
