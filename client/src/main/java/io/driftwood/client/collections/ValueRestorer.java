package io.driftwood.client.collections;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.HeapView;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings one value of a view back into the live heap, in a transaction. A view's id is never revived (V6), since its object may be garbage
 * whose children have been swept. It only says which objects of the live value are the same ones.
 *
 * <ol>
 *   <li>Walk the old value's <em>parts</em>, as far as its <em>borders</em>, which are the objects that it does not own.
 *   <li>Walk the live value likewise, for handles on any of those.
 *   <li>Have the caller find the other borders. Nothing has been changed if that fails.
 *   <li>Copy the other parts as they are stored, rings and all, and give the mutable ones that were met their old fields.
 * </ol>
 */
final class ValueRestorer {
    /** Of either walk. A value that leads to more has most likely run into what it shares with others. */
    private static final int MAX_OBJECTS = 10_000;

    private final TypedTransaction typed;
    private final Transaction tx;
    private final TypedScope then;
    private final Driftwood heap;
    private final Map<Integer, Declaration> declarations;
    private final Restoration how;

    // All by id.
    private final Map<Long, View> parts = new LinkedHashMap<>();
    private final Map<Long, View> borders = new LinkedHashMap<>();
    private final Map<Long, Ref> live = new HashMap<>();

    /** @param then a scope of the view */
    ValueRestorer(TypedTransaction tx, HeapView view, TypedScope then, Restoration how) {
        typed = tx;
        this.tx = tx.raw();
        this.then = then;
        heap = view.heap();
        this.how = how;
        declarations = view.counterpartOf(Declaration.class, () -> Declaration.inHeap(then.raw()));
    }

    /** Returns the live object that the key should have. */
    Ref restore(Ref old, @Nullable Ref current) {
        walkOld(old);
        if (current != null) walkLive(current);
        for (View border : borders.values()) if (!live.containsKey(border.id())) live.put(border.id(), find(border));
        Set<Long> copied = new HashSet<>(parts.keySet());
        copied.removeAll(live.keySet());
        for (Long id : parts.keySet()) if (copied.contains(id)) live.put(id, tx.declare());
        for (View part : parts.values()) {
            if (copied.contains(part.id())) tx.define(liveFor(part.id()), draftOf(part));
            else if (!part.isImmutable()) tx.setFields(liveFor(part.id()), draftOf(part));
        }
        return liveFor(old.id());
    }

    private void walkOld(Ref value) {
        walk(value, any -> true, ref -> then.raw().async().read(ref, ReadPath.NONE), heap::await, view -> {
            boolean isPart = view.id() == value.id() || isOwned(view);
            (isPart ? parts : borders).put(view.id(), view);
            return isPart;
        });
    }

    /** It only peeks, since what turns out to be shared may be a counter that others add to all the time. */
    private void walkLive(Ref value) {
        Scope peek = tx.peek();
        walk(
                value,
                ref -> {
                    if (ref.isPending()) return true;
                    if (parts.containsKey(ref.id()) || borders.containsKey(ref.id())) live.put(ref.id(), ref);
                    return !borders.containsKey(ref.id());
                },
                ref -> ref.isPending()
                        ? tx.readAsync(ref, ReadPath.NONE)
                        : peek.async().read(ref, ReadPath.NONE),
                tx::await,
                view -> {
                    boolean isPart = view.ref().equals(value) || isOwned(view);
                    if (isPart && !view.ref().isPending()) tx.assume(view);
                    return isPart;
                });
    }

    /** A level at a time. Each object is met once, is read if that is wanted, and is gone through if it is then found to be a part. */
    private static void walk(
            Ref start,
            Predicate<Ref> isToRead,
            Function<Ref, CompletableFuture<View>> read,
            Function<CompletableFuture<View>, View> await,
            Predicate<View> isPart) {
        Set<Ref> met = new HashSet<>(List.of(start));
        for (List<Ref> level = List.of(start); !level.isEmpty(); ) {
            List<Ref> next = new ArrayList<>();
            for (CompletableFuture<View> reading :
                    level.stream().filter(isToRead).map(read).toList()) {
                View view = await.apply(reading);
                if (!isPart.test(view)) continue;
                for (int field = 0; field < view.refCount(); field++) {
                    Ref target = view.getRef(field);
                    if (target != null && met.add(target)) next.add(target);
                }
                if (met.size() > MAX_OBJECTS)
                    throw new BadArgumentException("the key's value leads to more than " + MAX_OBJECTS
                            + " objects. Say which types it shares with others, by Restoration.sharing");
            }
            level = next;
        }
    }

    private boolean isOwned(View object) {
        Restoration.Rule rule = ruleFor(object);
        return rule == null ? object.isImmutable() : rule instanceof Restoration.Owned;
    }

    private Restoration.@Nullable Rule ruleFor(View object) {
        Declaration declared = declarations.get(object.type());
        return declared == null ? null : how.ruleFor(declared.name());
    }

    private Ref find(View border) {
        Declaration declared = declarations.get(border.type());
        String what = "the key's old value led to "
                + (declared == null ? border : "the " + declared.name() + " " + border.ref());
        if (!(ruleFor(border) instanceof Restoration.Shared<?> shared))
            throw new BadArgumentException(what + ", which is mutable, and which its live value does not lead to. "
                    + (declared == null
                            ? "A collection, a channel or an untyped object can't be restored with it"
                            : "Say whether it is a part of the value, by Restoration.owning or Restoration.sharing"));
        Handle<?> found = shared.find(typed, then, border);
        if (found == null) throw new BadArgumentException(what + ", and no live one was found for it");
        return tx.keep(found.ref());
    }

    private Ref liveFor(long id) {
        return Objects.requireNonNull(live.get(id));
    }

    private Draft draftOf(View part) {
        Draft draft = Draft.of(part.type(), part.refCount(), part.longCount(), part.bytesCount());
        for (int field = 0; field < part.refCount(); field++)
            if (!part.isNull(field)) draft.setRef(field, liveFor(part.getId(field)));
        for (int field = 0; field < part.longCount(); field++) draft.setLong(field, part.getLong(field));
        for (int field = 0; field < part.bytesCount(); field++) draft.setBytes(field, part.getBytes(field));
        return part.isImmutable() ? draft.immutable() : draft;
    }
}
