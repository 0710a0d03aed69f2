package io.driftwood.client.internal.transactions;

import io.driftwood.client.internal.routing.Where;
import io.driftwood.wire.SizeClasses;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The objects that one attempt is making, by their {@link io.driftwood.wire.Refs#name names}, which count from 0. */
public final class NewObjects {
    public static final NewObjects NONE = new NewObjects(0);

    private @Nullable Where[] places;

    /** Null until the object has been defined. An image may hold names. */
    private byte[] @Nullable [] images;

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
        byte[] old = images[name];
        images[name] = image;
        defined += (image == null ? 0 : 1) - (old == null ? 0 : 1);
        bytes += (image == null ? 0 : image.length) - (old == null ? 0 : old.length);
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
        copy.count = count;
        copy.defined = defined;
        copy.bytes = bytes;
        return copy;
    }
}
