package io.driftwood.client;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Refs;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An object as it was at one instant. It never changes, and its getters ask nothing of the cluster. The scope that read
 * it holds the object and everything that it points to.
 */
public final class View {
    private static final View[] NOTHING = {};

    private final HandleOwner owner;
    private final long id;
    private final int shard;
    private final byte[] bytes;
    private final int at;
    private final long header;
    private final Path path;

    /** One for each edge of the path. */
    final @Nullable View[] followed;

    View(HandleOwner owner, long id, int shard, byte[] bytes, int at, Path path) {
        this.shard = shard;
        this.owner = owner;
        this.id = id;
        this.bytes = bytes;
        this.at = at;
        this.header = Bytes.i64(bytes, at);
        this.path = path;
        this.followed = path.fields.length == 0 ? NOTHING : new View[path.fields.length];
    }

    /** A handle on the object itself, in the scope that read it. */
    public Ref ref() {
        return owner.handle(id);
    }

    /** See {@link Ref#id}. */
    public long id() {
        return id;
    }

    /** The shard that it was read on, which is its {@link Ref#homeShard home} unless it has migrated. */
    public int shard() {
        return shard;
    }

    public int type() {
        return ObjectLayout.type(header);
    }

    public boolean isImmutable() {
        return ObjectLayout.isImmutable(header);
    }

    public int refCount() {
        return ObjectLayout.refs(header);
    }

    public int longCount() {
        return ObjectLayout.longs(header);
    }

    public int bytesCount() {
        return ObjectLayout.blobs(header);
    }

    public @Nullable Ref getRef(int field) {
        long target = getId(field);
        return target == Refs.NULL ? null : owner.handle(target);
    }

    /** The {@link Ref#id} of what a field points to, or 0 for null. */
    public long getId(int field) {
        return Bytes.i64(bytes, at + ObjectLayout.refOffset(checkField(field, refCount(), "reference")));
    }

    public long getLong(int field) {
        return Bytes.i64(bytes, at + ObjectLayout.longOffset(header, checkField(field, longCount(), "long")));
    }

    /** A copy of a byte field. */
    public byte[] getBytes(int field) {
        return Arrays.copyOfRange(bytes, start(field), end(field));
    }

    /** A byte field, as UTF-8. */
    public String getString(int field) {
        int start = start(field);
        return new String(bytes, start, end(field) - start, StandardCharsets.UTF_8);
    }

    /** A byte field without a copy: read-only and little-endian. */
    public ByteBuffer getBuffer(int field) {
        int start = start(field);
        return ByteBuffer.wrap(bytes)
                .slice(start, end(field) - start)
                .asReadOnlyBuffer()
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    /** What the read's {@link Path} found at the end of an edge. Null if the field is null or the object lacks it. */
    public @Nullable View follow(int field) {
        int edge = path.edgeOf(field);
        if (edge < 0) throw new BadArgumentException("the read's path did not follow field " + field);
        return followed[edge];
    }

    /** Whether the read's {@link Path} had an edge for this field. */
    public boolean hasFollowed(int field) {
        return path.edgeOf(field) >= 0;
    }

    /** This view and all that its path found. */
    void forEach(Consumer<View> action) {
        action.accept(this);
        for (View next : followed) if (next != null) next.forEach(action);
    }

    byte[] image() {
        return Arrays.copyOfRange(bytes, at, at + size());
    }

    boolean hasImageOf(View other) {
        return Arrays.equals(bytes, at, at + size(), other.bytes, other.at, other.at + other.size());
    }

    Access.ExpectImage expectation() {
        return new Access.ExpectImage(id, bytes, at, size());
    }

    private int size() {
        return ObjectLayout.blobOffset(bytes, at, bytesCount());
    }

    private int start(int field) {
        return at + ObjectLayout.blobOffset(bytes, at, checkField(field, bytesCount(), "byte"));
    }

    private int end(int field) {
        return at + ObjectLayout.blobOffset(bytes, at, field + 1);
    }

    static int checkField(int field, int count, String kind) {
        if (field < 0 || field >= count)
            throw new BadArgumentException("no " + kind + " field " + field + ": the object has " + count);
        return field;
    }

    @Override
    public String toString() {
        return Refs.format(id) + " (type " + type() + ", " + refCount() + " references, " + longCount() + " longs, "
                + bytesCount() + " byte fields)";
    }
}
