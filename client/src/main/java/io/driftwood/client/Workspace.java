package io.driftwood.client;

import io.driftwood.client.internal.routing.Where;
import io.driftwood.client.internal.transactions.Access;
import io.driftwood.client.internal.transactions.NewObjects;
import io.driftwood.wire.Limit;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attempt's new objects, and the handles of other scopes that its changes name. {@link Transaction#monitor} guards it. */
final class Workspace implements ImageBuilder.Maker {
    private final HandleOwner owner;

    /** By name, as the owner's handles on them are. */
    NewObjects created = NewObjects.NONE;

    /** The new objects whose images no view shares, and so can be written in place. Null if there are none. */
    private @Nullable BitSet unshown;

    final List<Ref> borrowed = new ArrayList<>();

    /** How many of those the attempt holds itself already. */
    private int borrowedHeld;

    Workspace(HandleOwner owner) {
        this.owner = owner;
    }

    boolean isNew(Ref object) {
        return object.owner == owner && object.isPending();
    }

    @Override
    public long idOf(@Nullable Ref handle) {
        if (handle == null) return Refs.NULL;
        if (handle.owner != owner) {
            owner.engine.checkOwns(handle);
            borrowed.add(handle);
        }
        return handle.id;
    }

    Ref keep(Ref handle) {
        if (isNew(handle)) return handle;
        owner.engine.checkOwns(handle);
        return owner.copy(handle.owner, handle.id);
    }

    /**
     * Before any of the attempt's writes is shown. What they store would otherwise be held only at the commit, and a handle on it
     * could outlive the lender's, and the object.
     */
    void keepBorrowed() {
        for (; borrowedHeld < borrowed.size(); borrowedHeld++) keep(borrowed.get(borrowedHeld));
    }

    /** @param place null for the shard of what the transaction changes */
    Ref declare(@Nullable Place place) {
        if (created.count() == Limit.NEW_OBJECTS.max()) throw new BadArgumentException(Limit.NEW_OBJECTS.reached());
        if (created == NewObjects.NONE) created = new NewObjects(8, owner::choseIds);
        if (place == null) created.declare(null);
        else
            created.declare(
                    place.neighbour == null ? place.where() : new Where(Where.Kind.NEAR, idOf(place.neighbour)));
        return owner.declare();
    }

    /** Whatever gives a new object its image. */
    interface Fields {
        byte[] toImage(ImageBuilder.Maker maker, Ref object);
    }

    Ref define(Ref declared, Fields fields) {
        if (!isNew(declared) || created.isDefined(Refs.slot(declared.id)))
            throw new BadArgumentException("the handle was not declared by this attempt, or is defined already");
        return defineOrForget(declared, fields, created.count());
    }

    Ref create(@Nullable Place place, Fields fields) {
        int kept = created.count();
        return defineOrForget(declare(place), fields, kept);
    }

    @Override
    public Ref createPart(Ref holder, Draft part) {
        return create(Place.near(holder), part::build);
    }

    /** If it fails, only so many new objects are left: a body may catch the error, and go on. */
    private Ref defineOrForget(Ref declared, Fields fields, int kept) {
        try {
            byte[] image = fields.toImage(this, declared);
            created.setImage(Refs.slot(declared.id), image);
            return declared;
        } catch (RuntimeException | Error refused) {
            created.forgetFrom(kept);
            owner.forgetDeclaredFrom(kept);
            throw refused;
        }
    }

    byte[] image(long name) {
        if (!created.isDefined(Refs.slot(name)))
            throw new BadArgumentException("the object has been declared, but not yet defined");
        return created.image(Refs.slot(name));
    }

    /** A write to a new object is folded into its image. */
    void apply(Access write) {
        int name = Refs.slot(write.object());
        byte[] image = image(write.object());
        if (unshown == null) unshown = new BitSet();
        created.setImage(name, Images.apply(write, unshown.get(name) ? image : image.clone()));
        unshown.set(name);
    }

    /** A view now shares this new object's image. */
    void shown(long name) {
        if (unshown != null) unshown.clear(Refs.slot(name));
    }

    /** The new objects as they are now, which later writes will leave alone. */
    NewObjects snapshot() {
        unshown = null;
        return created.copy();
    }
}
