package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.Refs;
import io.driftwood.wire.SizeClasses;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The objects that one attempt is making, by their {@link io.driftwood.wire.Refs#name names}, which count from 0. */
public final class NewObjects {
    private static final long[] NO_BLANKS = {};
    public static final NewObjects NONE = new NewObjects(0);

    private @Nullable Where[] places;

    /** Null until the object has been defined. An image may hold names. */
    private byte[] @Nullable [] images;

    /** X19: the blanks that were taken before the commit, and NULL for the rest. It may be shorter. */
    private long[] kept = NO_BLANKS;

    private int count;
    private int defined;
    private long bytes;

    /** Is told the ids that they will have, each time that a commit is about to be sent. */
    final Consumer<long[]> beforeCommit;

    public NewObjects(int capacity) {
        this(capacity, ids -> {});
    }

    public NewObjects(int capacity, Consumer<long[]> beforeCommit) {
        this.beforeCommit = beforeCommit;
        places = new Where[capacity];
        images = new byte[capacity][];
    }

    public int count() {
        return count;
    }

    /** @param place null for the shard of what the transaction changes. A neighbour may be the name of an earlier new object */
    public void declare(@Nullable Where place) {
        if (count == places.length) {
            places = Arrays.copyOf(places, 2 * count);
            images = Arrays.copyOf(images, 2 * count);
        }
        places[count] = place;
        count++;
    }

    public void forgetFrom(int name) {
        while (count > name) setImage(--count, null);
    }

    public boolean isDefined(int name) {
        return name < count && images[name] != null;
    }

    public boolean areAllDefined() {
        return defined == count;
    }

    /** Of all the images. */
    long bytes() {
        return bytes;
    }

    public byte[] image(int name) {
        return Objects.requireNonNull(images[name]);
    }

    public void setImage(int name, byte @Nullable [] image) {
        Invariants.check(keptBlank(name) == Refs.NULL, "X19: an object has its size before it has its blank");
        byte[] old = images[name];
        images[name] = image;
        defined += (image == null ? 0 : 1) - (old == null ? 0 : 1);
        bytes += (image == null ? 0 : image.length) - (old == null ? 0 : old.length);
    }

    /** X19: the object must be made of this blank, or not at all. */
    public void keepBlank(int name, long blank) {
        if (kept.length <= name) kept = Arrays.copyOf(kept, count);
        kept[name] = blank;
    }

    /** NULL if the commit is free to choose one. */
    public long keptBlank(int name) {
        return name < kept.length ? kept[name] : Refs.NULL;
    }

    boolean keepsBlankWhere(IntPredicate isAtShard) {
        return Arrays.stream(kept).anyMatch(blank -> blank != Refs.NULL && isAtShard.test(Refs.shard(blank)));
    }

    int sizeClass(int name) {
        return SizeClasses.of(image(name).length);
    }

    @Nullable
    Where place(int name) {
        return places[name];
    }

    /** It shares the images, but not any later choice of them. */
    public NewObjects copy() {
        NewObjects copy = new NewObjects(count);
        System.arraycopy(places, 0, copy.places, 0, count);
        System.arraycopy(images, 0, copy.images, 0, count);
        copy.kept = kept.length == 0 ? NO_BLANKS : kept.clone();
        copy.count = count;
        copy.defined = defined;
        copy.bytes = bytes;
        return copy;
    }
}
