package io.driftwood.client.typed;

import io.driftwood.client.Ref;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The way from an object's own record to one that is nested in it. It holds no handle. */
record InnerPath(
        @Nullable InnerPath outer, Step step, @Nullable Object name) {
    static final InnerPath TOP = new InnerPath(null, Step.COMPONENT, null);

    enum Step {
        COMPONENT,
        ELEMENT,
        VALUE
    }

    /** Makes something else of each record in a plain value. */
    interface RecordVisitor {
        /** @param inside does the same for the records within a list of such components */
        List<?> visit(List<?> components, InnerPath at, UnaryOperator<List<?>> inside);
    }

    InnerPath component(int position) {
        return new InnerPath(this, Step.COMPONENT, position);
    }

    /** Of a list or a set, or a map's key. Lookalikes have the same path. */
    InnerPath element(@Nullable Object look) {
        return new InnerPath(this, Step.ELEMENT, withoutHandles(look));
    }

    InnerPath valueOf(@Nullable Object keysLook) {
        return new InnerPath(this, Step.VALUE, withoutHandles(keysLook));
    }

    private static @Nullable Object withoutHandles(@Nullable Object look) {
        if (look instanceof Ref ref) return ref.isPending() ? new Object() : ref.id();
        if (!(look instanceof Collection<?> parts)) return look;
        Collection<@Nullable Object> copy = look instanceof Set ? new HashSet<>() : new ArrayList<>();
        for (Object part : parts) copy.add(withoutHandles(part));
        return copy;
    }
}
