package io.driftwood.client.typed;

import io.driftwood.client.ReadPath;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects to read along with a {@code T}: a typed {@link ReadPath}. Keep it in a constant.
 *
 * <pre>{@code
 * Fetch<Order> plan = Fetch.of(Order.SHIPMENT, Fetch.of(Shipment.HOLD).and(Shipment.ROUTE, Fetch.each(Route.LEGS)));
 * }</pre>
 *
 * It knows which records are {@link Immutable}, and so which parts of a read need no confirmation.
 */
public final class Fetch<T> {
    /** What every read of a type follows: its lists, which are objects of their own. */
    private static final ClassValue<ReadPath> OWN_PATH = new ClassValue<>() {
        @Override
        protected ReadPath computeValue(Class<?> type) {
            ReadPath path = isImmutable(type) ? ReadPath.NONE.immutable() : ReadPath.NONE;
            if (!type.isRecord()) return path;
            for (int field : RecordLayout.of(type).listFields) path = path.and(field, Lists.ALONE);
            return path;
        }
    };

    /** Null for {@link #alone}, which does not know its type. */
    private final @Nullable ReadPath path;

    /** Whether it leads to a handle that may be of several types, whose lists it therefore cannot name. */
    private final boolean meetsOpenType;

    private Fetch(@Nullable ReadPath path, boolean meetsOpenType) {
        this.path = path;
        this.meetsOpenType = meetsOpenType;
    }

    private static boolean isImmutable(Class<?> type) {
        if (type.isSealed()) return Arrays.stream(type.getPermittedSubclasses()).allMatch(Fetch::isImmutable);
        return type.isRecord() && RecordLayout.of(type).isImmutable;
    }

    /** Only the object itself. */
    public static <T> Fetch<T> alone() {
        return new Fetch<>(null, false);
    }

    /** What a field points to. See {@link Snapshot#follow}. */
    public static <T, U> Fetch<T> of(Field<T, Handle<U>> field) {
        return of(field, alone());
    }

    public static <T, U> Fetch<T> of(Field<T, Handle<U>> field, Fetch<U> then) {
        return Fetch.<T>alone().and(field, then);
    }

    /** The elements of a list, up to {@link ReadPath#MAX_REPEATS}. See {@link Snapshot#followEach}. */
    public static <T, U> Fetch<T> each(Field<T, List<Handle<U>>> list) {
        return each(list, alone());
    }

    public static <T, U> Fetch<T> each(Field<T, List<Handle<U>>> list, Fetch<U> then) {
        return Fetch.<T>alone().andEach(list, then);
    }

    /**
     * What a link leads to, and that object's link, and so on: to null, once around a ring, or for {@link
     * ReadPath#MAX_REPEATS} links. See {@link Snapshot#followChain}.
     */
    public static <T> Fetch<T> chain(Field<T, Handle<T>> link) {
        return chain(link, ReadPath.MAX_REPEATS, alone());
    }

    /** @param then what to read along with each object that a link leads to */
    public static <T> Fetch<T> chain(Field<T, Handle<T>> link, int maxLinks, Fetch<T> then) {
        return Fetch.<T>alone().andChain(link, maxLinks, then);
    }

    public <U> Fetch<T> and(Field<T, Handle<U>> field) {
        return and(field, alone());
    }

    public <U> Fetch<T> and(Field<T, Handle<U>> field, Fetch<U> then) {
        return with(pathAt(field).and(field.slot.refField(), then.pathBeyond(field)), field, then);
    }

    public <U> Fetch<T> andEach(Field<T, List<Handle<U>>> list) {
        return andEach(list, alone());
    }

    public <U> Fetch<T> andEach(Field<T, List<Handle<U>>> list, Fetch<U> then) {
        return with(pathAt(list).and(list.slot.refField(), Lists.ALONE.andEach(then.pathBeyond(list))), list, then);
    }

    public Fetch<T> andChain(Field<T, Handle<T>> link) {
        return andChain(link, ReadPath.MAX_REPEATS, alone());
    }

    public Fetch<T> andChain(Field<T, Handle<T>> link, int maxLinks, Fetch<T> then) {
        return with(pathAt(link).andChain(link.slot.refField(), maxLinks, then.pathBeyond(link)), link, then);
    }

    private Fetch<T> with(ReadPath longer, Field<T, ?> field, Fetch<?> then) {
        return new Fetch<>(longer, meetsOpenType || then.mayMissLists(field.slot.target()));
    }

    private ReadPath pathAt(Field<?, ?> field) {
        return path(field.layout.type);
    }

    private ReadPath pathBeyond(Field<?, ?> field) {
        return path(field.slot.target());
    }

    /** The same for an untyped read, of an object of this type. */
    public ReadPath path(Class<?> type) {
        return path != null ? path : OWN_PATH.get(type);
    }

    boolean mayMissLists(Class<?> type) {
        return meetsOpenType || type.isInterface() || type == Object.class || type == Record.class;
    }
}
