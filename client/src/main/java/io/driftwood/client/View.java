package io.driftwood.client;

import static java.util.Objects.requireNonNull;

import io.driftwood.client.internal.transactions.Access;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.PathLayout;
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
    private static final Object[] NOTHING = {};

    private final HandleOwner owner;
    private final long id;
    private final int shard;
    private final byte[] bytes;
    private final int at;
    private final long header;
    private final ReadPath path;

    /** What each edge of the path found, by its index: a view, or for a list or a chain the {@link Followed} views. */
    private final @Nullable Object[] followed;

    /** Whether the key or field that a read began at was read in an earlier request than this object. */
    boolean cameLater;

    View(HandleOwner owner, long id, int shard, byte[] bytes, int at, ReadPath path) {
        this.shard = shard;
        this.owner = owner;
        this.id = id;
        this.bytes = bytes;
        this.at = at;
        this.header = Bytes.i64(bytes, at);
        this.path = path;
        this.followed = path.edges.length == 0 ? NOTHING : new Object[path.edges.length];
    }

    /** A handle on the object itself, in the scope that read it. */
    public Ref ref() {
        return owner.handle(id);
    }

    /** See {@link Ref#id}. */
    public long id() {
        return resolved(id);
    }

    /** An object that a transaction is making has only a name, which means nothing outside it. */
    long idOrName() {
        return id;
    }

    private long resolved(long idOrName) {
        return Refs.isName(idOrName) ? owner.handle(idOrName).id() : idOrName;
    }

    /** The shard that it was read on, which is its {@link Ref#homeShard home} unless it has migrated. An immutable object that a path has led to may give its home even so. */
    public int shard() {
        return shard;
    }

    public int type() {
        return ObjectLayout.type(header);
    }

    public boolean isImmutable() {
        return ObjectLayout.isImmutable(header);
    }

    /**
     * For the result of a lookup, or of following a field or each: whether this may show a change that was made after the key or field
     * had ceased to point to it. That takes a mutable object on another shard.
     */
    public boolean mayHaveChangedSinceFound() {
        return cameLater && !isImmutable();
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
        long target = getIdOrName(field);
        return target == Refs.NULL ? null : owner.handle(target);
    }

    /** The {@link Ref#id} of what a field points to, or 0 for null. */
    public long getId(int field) {
        return resolved(getIdOrName(field));
    }

    /** Whether a reference field points to nothing. */
    public boolean isNull(int field) {
        return getIdOrName(field) == Refs.NULL;
    }

    long getIdOrName(int field) {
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

    /** What the read's {@link ReadPath} found at the end of an edge. Null if the field is null or the object lacks it. */
    public @Nullable View follow(int field) {
        int edge = path.indexOf(ReadPath.Reach.ONE, field);
        if (edge < 0) throw new BadArgumentException("the read's path did not follow field " + field);
        return (View) followed[edge];
    }

    /** Whether the read's {@link ReadPath} had a plain edge for this field. */
    public boolean hasFollowed(int field) {
        return path.indexOf(ReadPath.Reach.ONE, field) >= 0;
    }

    /** What {@link ReadPath#each} found: for each reference field, what it points to, or null. */
    public Followed<@Nullable View> followEach() {
        int edge = path.indexOf(ReadPath.Reach.EACH, PathLayout.EACH);
        if (edge < 0) throw new BadArgumentException("the read's path did not follow each element");
        return (Followed<@Nullable View>) requireNonNull(followed[edge]);
    }

    /** What {@link ReadPath#chain} found, after this object. */
    public Followed<View> followChain(int field) {
        int edge = path.indexOf(ReadPath.Reach.CHAIN, field);
        if (edge < 0) throw new BadArgumentException("the read's path did not follow a chain by field " + field);
        return (Followed<View>) requireNonNull(followed[edge]);
    }

    /** Visits this view and all that its path found. */
    public void forEach(Consumer<View> action) {
        action.accept(this);
        for (Object found : followed) if (found instanceof View next) next.forEach(action);
        for (Object found : followed)
            if (found instanceof Followed<?> all)
                for (Object each : all.found) if (each instanceof View next) next.forEach(action);
    }

    // The read fills these in, by the index of the path's edge, before anybody else sees the view.

    void found(int edge, @Nullable View target) {
        followed[edge] = target;
    }

    Followed<@Nullable View> beginEach(int edge) {
        int bound = path.edges[edge].times();
        Followed<@Nullable View> elements = new Followed<>(Math.min(refCount(), bound));
        elements.reachedBound = refCount() > bound;
        followed[edge] = elements;
        return elements;
    }

    Chain beginChain(int edge) {
        Chain chain = new Chain(this, path.edges[edge]);
        followed[edge] = chain.links;
        return chain;
    }

    /** The same bytes, for a read of another path to fill in. */
    View along(ReadPath other) {
        return new View(owner, id, shard, bytes, at, other);
    }

    byte[] image() {
        return Arrays.copyOfRange(bytes, at, at + size());
    }

    /** The object alone, in bytes of its own. */
    View apart() {
        return new View(owner, id, shard, image(), 0, ReadPath.NONE);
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
        return (Refs.isName(id) ? owner.handle(id) : Refs.format(id)) + " (type " + type() + ", " + refCount()
                + " references, " + longCount() + " longs, " + bytesCount() + " byte fields)";
    }
}
