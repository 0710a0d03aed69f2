package io.driftwood.client.collections;

import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.wire.Writer;
import java.io.Serializable;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A way to find a map's entries by something that is stored in their values. Keep it in a constant, and give it to {@code HeapMap.open}.
 *
 * <pre>{@code
 * static final Index<Shipment, Status> BY_STATUS = Index.of("status", Status.class, Shipment::status);
 * static final Index<Shipment, String> BY_TERMINAL = Index.on("terminal", String.class, "legs[].from|legs[].to");
 * }</pre>
 *
 * The heap remembers its name and where its keys come from, and none of the program's code runs to make them. So even programs that have
 * never heard of the index keep it up to date, and it can be added while they run. A value whose key is null is not in the index.
 */
public final class Index<V, I> {
    final String name;
    final KeyCodec<I> codec;
    final KeyPath path;
    final boolean isDerived;
    final boolean isCovering;

    /** A reference to a record's accessor. It is serializable only because that lets its name be found, and it is never called. */
    @FunctionalInterface
    public interface Key<V, I extends @Nullable Object> extends Function<V, I>, Serializable {}

    private Index(String name, Class<I> keyType, KeyPath path, boolean isDerived) {
        this(name, KeyCodec.forIndex(keyType), path, isDerived, false);
    }

    Index(String name, KeyCodec<I> codec, KeyPath path, boolean isDerived, boolean isCovering) {
        if (!name.matches("[\\w.$/-]{1,100}"))
            throw new DeclarationException("the name '" + name + "' must be 1 to 100 letters, digits and _.$/-");
        this.name = name;
        this.codec = codec;
        this.path = path;
        this.isDerived = isDerived;
        this.isCovering = isCovering;
    }

    /** The key is a component. */
    public static <V, I> Index<V, I> of(String name, Class<I> keyType, Key<V, ? extends @Nullable I> accessor) {
        return new Index<>(name, keyType, KeyPath.to(componentOf(name, keyType, accessor)), false);
    }

    /** A value is found by each element of a component. */
    public static <V, I> Index<V, I> ofEach(
            String name, Class<I> keyType, Key<V, ? extends Collection<? extends @Nullable I>> accessor) {
        return new Index<>(name, keyType, new KeyPath.Step(componentOf(name, keyType, accessor), 1, null), false);
    }

    /**
     * The keys are what a path leads to, by the heap's names for components. A backslash goes before a dot within a name.
     *
     * <ul>
     *   <li>{@code booking.port} is a component of a nested record.
     *   <li>{@code legs[].from} is that of each element of a list or a set. A map's elements have a {@code key} and a {@code value}.
     *   <li>{@code from|to} gives the keys of both.
     *   <li>{@code (port,side)} is for a key that is a record, and has a path for each of that record's components.
     * </ul>
     */
    public static <V, I> Index<V, I> on(String name, Class<I> keyType, String path) {
        return new Index<>(name, keyType, KeyPath.parse(path), false);
    }

    /**
     * The key is a component that the program computes from others. A program whose record lacks it would pass the old key on to a changed
     * value, so it can only remove entries.
     */
    public static <V, I> Index<V, I> derived(String name, Class<I> keyType, Key<V, ? extends @Nullable I> accessor) {
        return Index.<V, I>of(name, keyType, accessor).asDerived();
    }

    /** The same by the heap's name for the component, for a language such as Kotlin, whose references don't show an accessor. */
    public static <V, I> Index<V, I> derived(String name, Class<I> keyType, String component) {
        Index<V, I> index = on(name, keyType, component);
        if (index.path.component() != null) return index.asDerived();
        throw new DeclarationException("the derived index " + name + " must be on one component, not on " + component);
    }

    /**
     * The same, with entries that point to the values. A search in a transaction is then quicker, and may find more. But every write changes
     * such an index, and by default only one that changes the key does. So use it for a map that is searched more often than it is written.
     */
    public Index<V, I> covering() {
        return new Index<>(name, codec, path, isDerived, true);
    }

    private Index<V, I> asDerived() {
        return new Index<>(name, codec.type(), path, true);
    }

    private static String componentOf(String name, Class<?> keyType, Serializable accessor) {
        RecordComponent component = Field.componentOf(accessor);
        if (component != null) return Declaration.nameOf(component);
        String start = "(\"" + name + "\", " + keyType.getSimpleName() + ".class, ";
        throw new DeclarationException("the index " + name + " is given a lambda, or a method that is no record's"
                + " accessor, but its keys must be stored in the value. Write one of these:"
                + "\n  Index.of" + start + "Shipment::port) for a component, or Index.ofEach for its elements"
                + "\n  Index.on" + start + "\"legs[].from|legs[].to\") for what is nested, or for several components"
                + "\n  Index.derived" + start + "Shipment::key) for a computed key, once it is a component");
    }

    /** A value's key in the index, then its key in the map, and the length of that. */
    static byte[] treeKey(byte[] key, byte[] inMap) {
        return new Writer()
                .u8(0)
                .raw(key, 0, key.length)
                .raw(inMap, 0, inMap.length)
                .u16(inMap.length)
                .toArray();
    }

    static byte[] keyInMap(byte[] treeKey) {
        return Arrays.copyOfRange(treeKey, inMapAt(treeKey), treeKey.length - Short.BYTES);
    }

    /** Where the key in the map begins. */
    static int inMapAt(byte[] treeKey) {
        int end = treeKey.length - Short.BYTES;
        return end - ((treeKey[end] & 0xFF) | ((treeKey[end + 1] & 0xFF) << 8));
    }

    @Override
    public String toString() {
        return name;
    }
}
