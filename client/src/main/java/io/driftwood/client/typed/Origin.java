package io.driftwood.client.typed;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.WrongTypeException;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a record was read from, if another version had stored more there than the record has a place for.
 *
 * <ol>
 *   <li>Reading such a record puts its origin among its class's {@link Origins}.
 *   <li>Wherever that very record is stored, it is first merged with its origin, as if it replaced that. See {@link Structure}.
 *   <li>The handles in an origin belong to the scope or the attempt that read it. Once that has closed, their objects may be gone, so the
 *       write is refused.
 *   <li>An object has its added components as fields, and a nested record as plain values. It takes their types to turn one into the other,
 *       so that is refused too.
 * </ol>
 *
 * @param components by position, as plain values. For an object, only those that have more
 * @param added an object's added fields, or null if the record was nested or they were all empty
 * @param heap the client that read it, if it was an object
 * @param readAt it rises with each record that a thread reads
 */
record Origin(
        Class<?> type,
        List<?> components,
        @Nullable AddedFields added,
        @Nullable WeakReference<Driftwood> heap,
        long readAt) {

    /** Throws unless it can be stored inside another record. */
    void checkFitsNested() {
        if (added != null)
            throw refusal("an object or a message cannot take that into another record. Store its handle");
        checkHeld();
    }

    /** Throws unless it can be stored as an object or a message through this client, by a record that declares so many components. */
    void checkFitsObject(Driftwood writer, int known) {
        if (components.size() > known)
            throw refusal("a nested record cannot take that into an object or a message of its own. Keep it nested");
        checkHeld();
        if (added != null && (heap == null || !heap.refersTo(writer)))
            throw refusal("another client read it. Read it again with this one");
    }

    Stream<Ref> handles() {
        return Stream.concat(handlesIn(components), handlesIn(added == null ? null : added.refs()));
    }

    private static Stream<Ref> handlesIn(@Nullable Object plain) {
        if (plain instanceof List<?> list) return list.stream().flatMap(Origin::handlesIn);
        return plain instanceof Ref ref ? Stream.of(ref) : Stream.empty();
    }

    private void checkHeld() {
        if (!handles().allMatch(Ref::isHeld)) throw closed(type);
    }

    static WrongTypeException closed(Class<?> type) {
        return refusal(type, "its handles have closed with the scope or the attempt that read it. Read it again");
    }

    private WrongTypeException refusal(String why) {
        return refusal(type, why);
    }

    private static WrongTypeException refusal(Class<?> type, String why) {
        return new WrongTypeException(
                "this " + type.getSimpleName() + " was read with more than this program knows of, and " + why
                        + ", or upgrade this program. If the rest is meant to go, store a new record");
    }
}
