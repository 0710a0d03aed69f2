package io.driftwood.client.collections;

import io.driftwood.client.typed.Declaration;
import io.driftwood.client.typed.DeclarationException;
import io.driftwood.client.typed.Field;
import io.driftwood.wire.Writer;
import java.io.Serializable;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A way to find a map's entries by something in their values. Keep it in a constant, and give it to {@code HeapMap.open}.
 *
 * <pre>{@code
 * static final Index<Shipment, Status> BY_STATUS = Index.of("status", Status.class, Shipment::status);
 * static final Index<Shipment, String> BY_TERMINAL = Index.ofEach("terminal", String.class, Shipment::terminals);
 * }</pre>
 *
 * The heap knows it by its name. Its function must depend on nothing but the value, and be the same in every program: to
 * change it, use another name. If the function is a record's accessor, as the first is, and the record's own code
 * does not change that component, the heap remembers which. Then even programs
 * that have never heard of the index keep it up to date, so it can be added while they run. Any other function is given each value
 * as it is stored, and not the record that was put.
 */
public final class Index<V, I> {
    final String name;
    final KeyCodec<I> codec;
    final boolean isBuiltAtOpen;

    /** What the heap calls the record's component that is the key. Null if the key is worked out in any other way. */
    final @Nullable String component;

    private final Function<V, ? extends Collection<? extends @Nullable I>> keys;

    /** It is serializable only because that shows whether it is a record's accessor. */
    @FunctionalInterface
    public interface Key<V, I extends @Nullable Object> extends Function<V, I>, Serializable {}

    private Index(
            String name,
            KeyCodec<I> codec,
            Function<V, ? extends Collection<? extends @Nullable I>> keys,
            @Nullable String component,
            boolean isBuiltAtOpen) {
        if (!name.matches("[\\w.$/-]{1,100}"))
            throw new DeclarationException("the name '" + name + "' must be 1 to 100 letters, digits and _.$/-");
        this.name = name;
        this.codec = codec;
        this.keys = keys;
        this.component = component;
        this.isBuiltAtOpen = isBuiltAtOpen;
    }

    /** A value whose key is null is not in the index. */
    public static <V, I> Index<V, I> of(String name, Class<I> keyType, Function<V, ? extends @Nullable I> key) {
        return ofEach(name, keyType, value -> Collections.singleton(key.apply(value)));
    }

    /** The same, for a lambda or a method reference. */
    public static <V, I> Index<V, I> of(String name, Class<I> keyType, Key<V, ? extends @Nullable I> key) {
        RecordComponent component = Field.componentOf(key);
        return new Index<>(
                name,
                KeyCodec.forIndex(keyType),
                value -> Collections.singleton(key.apply(value)),
                component == null || !StoredComponents.isGivenAsStored(component)
                        ? null
                        : Declaration.nameOf(component),
                true);
    }

    /** A value is found by each of its keys. */
    public static <V, I> Index<V, I> ofEach(
            String name, Class<I> keyType, Function<V, ? extends Collection<? extends @Nullable I>> keys) {
        return new Index<>(name, KeyCodec.forIndex(keyType), keys, null, true);
    }

    /**
     * The same index, for a program that is to keep it up to date once another has built it. Unless an index's function is a record's accessor, only programs that declare it
     * can write to its map, so give them all this before any is given the index itself.
     */
    public Index<V, I> withoutBuilding() {
        return new Index<>(name, codec, keys, component, false);
    }

    boolean isOfAnotherComponent(Index<?, ?> other) {
        return component != null && other.component != null && !component.equals(other.component);
    }

    /** What its function gives, each as a {@link #treeKey}. */
    NavigableSet<byte[]> treeKeys(V value, byte[] inMap) {
        NavigableSet<byte[]> all = new TreeSet<>(Keys.ORDER);
        for (I key : keys.apply(value)) if (key != null) all.add(treeKey(codec.encode(key), inMap));
        return all;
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
